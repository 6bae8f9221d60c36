# A MySQL restore just after a gap needed no `adopt`

**Found by** a tester of 0.5.0.

## How it showed

The leader found a binlog purged. MySQL was then restored from a backup, and a published row left the tablets unasked.

## Cause

A gap clears the cursor, and only that cursor was ever compared with the server.

## Fix

`find` compares the cursor of the last published change, which outlasts a gap.

## Cost

After a gap, a restarted server scans one binlog file.

## Tests

`a_reused_gtid_is_noticed…` calls `find` with no cursor of the stream, and `drawn_disasters_take_no_published_commit_back_unasked`.
