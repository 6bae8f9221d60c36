# `verify` counted a row that returned to its window

Found by an independent check of the promises, which ran `verify` beside writes to tables with time windows.

## How it showed

`verify` failed with `the buckets of window#… hold 29 rows, not 30` on every node, while every tablet had exactly Postgres's rows. It did so in 2 of 151 runs at about 50
transactions a second. It advised `--repair`, which answers such a difference with new buckets, so the whole fleet would have downloaded that stream again for nothing.

## Cause

`verify` totals the rows of one checkpoint while the stream goes on. A row with drafts can change with no write, so the writer notes its record at its first change after
that checkpoint, and `verify` counts the note. The writer made no note of a record that had no drafts, such as one whose window had passed. If a write then brought that row
back, and a second write or the clock changed it again, the *second* change made the note, of a record that the checkpoint never had.

The first failure came just after a restart of Postgres, so I suspected rows that had come due during the outage. A loop of verifications showed it without one.

## Fix

The first change always makes a note. For a record without drafts that is one byte, which says to count the row from the snapshot, as before. Noting that record itself would be
wrong: plain writes are not noted, so it may be later than the checkpoint too.

## Test

`so_they_are_while_rows_return_to_a_time_window_and_leave_it_again` failed before the fix.
