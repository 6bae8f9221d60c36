# With several sources, totals stayed with a parent's former readers

## How it showed

[The check of the promises](../../decisions/tests/promises-checked-for-0-5-queries-and-other-sources.md) ran the new queries on a directory beside two shards. In its first run, with no fault, 1,289 of 1,371 checkpoints were wrong,
all in one query: the totals of each order's inspections, for the orders of a user's crews. When an order moved, the old crew kept its row of totals and the new one lacked it, until an inspection was
written. `verify` passed. The same queries were right with one source.

## Cause

The times at which rows are due are in one index, and each source has its own clock. So a source skips any row that it is to place again, if the row's table is another source's. A row of totals is a record of
a made-up table, whose number falls to none of the first 127 sources. So every source skipped it, both when a parent or share moved and when a parent's time had come.

## Fix

| Option | Trouble |
| --- | --- |
| Let any source place a row of totals | Another source would judge it by its own clock and its own links, and so remove it. |
| A made-up table for each source | The first source's number changes meaning when a second is added, and `verify` would need each. |
| Go by the row's definition, which lists only its own source's tables (chosen) | One more read of a record that is about to be read anyway |

The other two places that ask whose a row is deal only with deleted rows and tenants' rows, and totals are neither.

`groups::totals_follow_their_parents_in_each_of_several_sources` failed before. `verify` still checks only the values in a row of totals, and not which buckets it is in.
