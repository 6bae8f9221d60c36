# Inferences, and a write that follows the last change

## The problem

[The rule of proof](a-source-is-read-only-on-proof.md) left two faults. Four of its "proofs" only said that a server's log had the change's position or id, which a restored
server uses again. Each connector guarded them in its own way, and MySQL's not at all. And servers that had lost nothing waited for `adopt`, such as a standby that was started
while the nodes were down. That broke a documented recovery of a far region.

## What was chosen

**Weak signs are inferences.** A connector says how the server came by the position, and `LastChange::weigh` decides by one table.

**The leader writes the reservations again when a source pauses for 50 ms.** A server that has that *follow-up* has every change before it, whatever became of its slot and its log.
There may be twelve at once, and then one in 10 s. A source that never pauses gets one every 10 s too.

**The log keeps a position just past the last write.** A server that started with a log reaching that far, and lacks the write, has used its positions twice. That voids every inference,
and so catches a second recovery, and the child of another standby that was promoted to the same timeline's number. A lagging standby that went through `pg_upgrade` lacks the
follow-up too, and an upgrade already needs the current record.

| Option | Verdict |
| --- | --- |
| Count `voters recover` as the operator's word | It says nothing of commits, and mends one case. |
| Demand the follow-up of every server that has only an inference | A backup from just before it has lost nothing, and the outcome would hang on 50 ms. |
| Void an inference if the server reaches all that was read, and its record is behind | The stream is held back for a slow standby while the record is not, so ordinary failovers would wait. Hence the position past the write. |
| Write the record only at pauses | My first version. The simulation's application never pauses, so its second recovery stayed hidden. |
| Write it every few seconds, even with no change | It would also show a backup from before a lone change whose follow-up was never written. But an idle database's record would never rest. |
| Follow-ups on MySQL too | A write to a primary that is being switched over is an errant transaction. MySQL has only the hourly writes. |

## What is left

A source that never pauses still waits needlessly if its only sign is a new standby. And a second start still hides a restore whose backup has the last write of the record, which
loses at most 10 s of commits.

Disks that are older than a lost commit know nothing of it.

## A start beside a restarted directory and a shard that is away

This waits, and I found no safe way round it. A reboot of the directory and the nodes looks like a restore of both from images. After those, the shard may have returned and revoked access.
Another shard that has run on could vouch for the log, but only if every return had to be announced through it. One shard's return would then wait for another's.
