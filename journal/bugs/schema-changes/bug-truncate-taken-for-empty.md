# A truncated partition passed for one that had been empty

Found by an independent test of Postgres as a source, by a model.

## How it showed

With `publish_via_partition_root`, a small partition was truncated a few milliseconds after other DDL. Its rows stayed on
every tablet.

## Cause

A description read the partition's file in one statement, and its size in a later one. With a `TRUNCATE` between, it had
the old file and said "empty". The next description saw a new file for a partition of which we supposedly held no row,
and removed nothing. Postgres does not stream a partition's `TRUNCATE` to its root.

## Fix

After measuring, one more statement reads each partition's file and its links to its parents. A partition counts as empty
only if both are as described. The links cover a partition that is detached, emptied and vacuumed while a leader is
paused between the statements. All users of `empty_heaps` get the mended set.

## Cost

One more query in a description, if some partition has no statistics.

## Test

`a_partition_that_loses_its_rows_during_a_description_is_not_described_as_empty` stops the description between its
statements with a lock on `pg_range`. It failed before.
