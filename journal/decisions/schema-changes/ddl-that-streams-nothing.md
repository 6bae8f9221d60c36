# No commit before the DDL that preceded it

## The problem

`ADD COLUMN … DEFAULT`, a rename, `DETACH PARTITION` and much else change a table's rows and put nothing in the stream.
The catalog was polled once a second, so for that long checkpoints paired later commits with the old rows. A test that
keeps writing across each kind of DDL, and compares every checkpoint with the source, failed in all four of its groups.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| An event trigger that emits a message | It needs a superuser, and an object in the user's database. |
| A query that begins after a commit has arrived | Wrong. Postgres streams a commit before it shows it, for as long as a synchronous standby takes. A transaction with DDL and an update would be published in half. It also needs a query for each batch of a backlog. |
| Apply at once, and hold only the checkpoint | A stream that never pauses always has a newer commit that is unchecked. A new leader would also need the list of those. |
| **Apply a transaction once a fingerprint's own snapshot sees its id** | |

The last has no clock in it. A snapshot that sees a transaction sees all that it can have depended on. One look covers a
whole backlog, so throughput cannot suffer.

It has one trap. With `synchronous_standby_names = '*'`, Postgres may show a commit only once we have acknowledged it, and
we would have hung the application. So after 100 ms transactions are let in unseen, and their ids go into the log's state,
where they hold checkpoints back under any leader. Both cases have a test.

## Rewrites

`VACUUM FULL` and `ALTER COLUMN … TYPE … USING` both show as a new file. Checkpoints used to go on until the copy met a
difference, which was the longest of the windows. Now they go on only if the columns' catalog rows are untouched and the
table is plain and published by name. Otherwise it may have been unlogged for a while, or be a partition whose `TRUNCATE`
is not streamed. The price is that under `FOR ALL TABLES` a harmless rewrite delays checkpoints for one copy of that table.

## What it costs

One node, Postgres and the load on four cores of a busy machine. Old and new builds ran alternately.

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| 100 tablets, 500 changes/s, files in memory, five runs | commit to tablet, p50 | 3.8 to 4.6 ms | 3.9 to 5.8 ms |
| | p99 | 23.3 to 24.3 ms | 23.6 to 26.5 ms |
| The same on the shared disk, three runs | p99 | 30, 35, 32 ms | 196, 33, 309 ms |
| 1,000 tablets, 5,000 changes/s, three runs | p50 | 11.8 to 15.4 ms | 12.7 to 16.8 ms |
| | p99 | 33 to 46 ms | 36 to 53 ms |
| A backlog of a million changes, three runs | changes/s | 77,000 to 103,000 | 86,000 to 102,000 |
| | changes a server CPU second | 72,000 to 83,000 | 79,000 to 84,000 |

The two slow runs came at a load average over 100. They did not recur in memory, so the disk is the likely cause, but
that is not proven. The other suspect was one slow look setting the pause before the next, so the pause now follows the
cheaper of the last two.

## Found on the way

A table that was renamed, written and renamed back between two polls lost those writes until its next copy: the stream's
table was matched by name, and the catalog looked unchanged. It is now matched by number first.
