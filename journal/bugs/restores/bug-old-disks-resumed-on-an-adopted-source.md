# Old disks resumed from a slot that had been made again on a restored source

**Found by** the simulation, at bdc393cc: `--disasters --several --seed 88302000426`. A model traced it.

## How it showed

A checkpoint answered a write, and lacked a commit of the shard `s2`. It also kept rows that the shard had lost, with no repair due.

## Cause

1. `s2` was restored, the operator adopted it, and the leader made a new slot.
2. Every disk was lost, and the archive's log was from before the restore. The record showed the adoption, so the cold start rightly asked for no second one.
3. But only an adoption in the leader's own term gave the slot up. This leader went on from its log's position, which was of the lost history.

The stream's own check usually noticed, as it did at the first such start in this seed. That check reads again from the slot's position, and expects the log's last commit. It sees nothing if the slot lies
between that commit and the log's position. There the slot was, having just been made again. The commits between the restore and that position were never read, and the lost ones never taken back.

## Fix

A cold start that finds a later epoch in the record than in its log gives the slot up, and compares the tables. Each adoption, failover and lost slot begins an epoch, so a log that has missed one cannot
know whose slot it finds. The rule does not ask for an adoption, since still older disks can follow a restored source with none.

**Cost.** Disks from just before a failover that kept the slot now compare the tables too.

**A wrong guess.** A restored disk image that lacks only unpublished commits seemed to get a new slot with no new epoch, and so to need a number for each slot in the record. A scripted run showed otherwise:
the leader gives the slot up and connects again, and a log with no position always begins an epoch.

## Tests

`old_disks_do_not_resume_on_a_source_that_has_been_adopted_since` and `nor_on_one_that_has_lost_only_what_was_not_published`, in the simulation. Without the fix they serve the rows of no commit.
