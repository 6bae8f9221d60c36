# One migration over many tables stopped every tablet for good

**Found by** an independent test of large schemas, by a model.

## How it showed

A table had 900 partitions, each with four columns of an enum of 600 labels. After `ALTER TYPE ... ADD VALUE`, or
`ADD COLUMN`, no checkpoint was published again. The leader resigned and led again every 2 s, and gave no reason. A first
start on 20,000 plain tables did the same.

## Cause

The description of every table that had changed went into one entry, and the log refuses an entry over 64 MiB. The node
turned that refusal into "deposed" and dropped its text. The next term read the same catalog and made the same entry.

Tables that are parked had the same fault in another place: they are stored inside the state's one value.

## Fix

Past 32 MiB, descriptions are staged under other keys, in entries of 4 MiB that do nothing else. The entry that has the
state, the ops and the position puts them in force by changing one key, and further entries move them to their own keys.
So the state still changes in one step, wherever the log ends. A new leader first finishes or undoes what it finds
staged. The writer counts all of these as one entry, so nothing else in ingest knows of them.

Parked tables get keys of their own once the state's value passes 16 MiB.

An entry that is still too large is never given to the log. Ingest starts again from the row index in the same term, says
why in `status`, and tries again every 10 s. That now takes one table whose own description passes 64 MiB.

## What was rejected

- Writing descriptions straight to their keys over several entries. A leader that took over in between would hold new
  descriptions with old holds and needs, and so would not see that a copy is due.
- Compressing descriptions. It only moves the limit, and earlier releases could not read them.
- Advising a deploy for an entry that is too large. The test showed that it cannot help, since the active config reads the
  table until the deploy is done.

## Cost

Such a migration writes its descriptions twice. Below the thresholds, entries are as they were. A node of an earlier
release that is elected while tables are staged, or parked apart, cannot read the state: it stops, and takes a copy at its
next start. It could not have followed that migration anyway.

## Tests

`partitions::large_schemas` in ingest's Postgres tests, and
`tables_change_together_wherever_the_log_ends_and_the_next_leader_leaves_nothing_staged`.
