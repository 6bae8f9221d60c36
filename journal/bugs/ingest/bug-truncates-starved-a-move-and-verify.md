# Steady truncations of a small table kept a move and `verify` from ending

**Found by** a tester. A job emptied and refilled 30 rows every 0.3 s, beside a table of 1.5 million. Neither a tenant's move nor `verify` ended in 40 s. Both did if the small table's name came first.

**Cause.** They need all of their tables from one snapshot, so a change that spoils one unread table ends the whole read. Tables were read in a fixed order, so the small one never had its turn.

**Fix.** A table that has ended such a read goes first in the next, whatever the change was. Once it is done it can spoil nothing.
If the stream has ended the read twice by one table, it also stops for that table, as it does for a copy.

That mended the move, and not `verify`. On Postgres a truncation also gives the table new files, for which it is repaired, and any table's need ended a verification.
Now a verification goes on if it is done with that table, and the table has ended one before. The repair runs beside it, and a mere check waits for its end.

| Option | Fault |
| --- | --- |
| Stop the stream for the whole read | Every tablet would wait for the large table. And Postgres's `TRUNCATE` empties the table for older snapshots too. |
| Count every row of the table as touched | It would do for a move. `verify` needs the snapshot's rows for its totals. |

**Cost.** Such a stop delays every tablet for that table's read and 0.3 s, or at most for a second or a tenth of the wait so far.

**Open.** On Postgres, a table that is truncated more often than its read can begin and end may still fail each attempt. So may one that other rows are joined to at ingest, for `verify`.

**Tests.** `a_table_that_has_ended_a_move_or_a_verification_is_read_first…`, and `a_verification_yields_only_once…`.

**The simulation's digests.** Eight of the 24 changed, and were recorded again. With this fix alone taken out, all 24 are as before.
