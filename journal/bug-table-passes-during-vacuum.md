# A vacuum hid a short-lived table

The project had [foreseen it](counting-dead-catalog-rows.md). An independent test, by a model, reproduced it by pausing
the leader and a `VACUUM`.

## How it showed

A table that a wildcard reads was made, published and dropped between two probes. One checkpoint from its lifetime lacked
its rows.

## Cause

Such a table is noticed by the number of dead rows in `pg_depend`. A running vacuum had removed just as many as the table
added, and the counters that guard against this rise only when a vacuum ends.

## Fix

The probe looks for a vacuum's lock before it reads the counters. While there is one, it also counts the dead rows of
`pg_type`, where every table leaves some. The start and end of the vacuum each count as a change.

Counting every probe during a vacuum as a change would be simpler. But each probe would then renew the hold before the
stream had passed it, and a throttled vacuum would hold readers from start to end.

## What is left

A vacuum that begins and is cancelled between two probes leaves neither lock nor count. On Postgres 14, whose counters lag,
one that ends there may do the same for half a second. It must still remove exactly as many rows as the table adds.

Counting `pg_type` at every probe would close that, but each temporary table would then hold every wildcard's readers.
Discounting those by the dead rows of temporary schemas does not work either: the two counts are not taken at one
instant. Neither index of `pg_depend` has both a table's OID and its schema, so the highest dead OID, which guards the
publication's entries, cannot leave temporary tables out. These were reasoned through, and not built.

## Cost

While a query has a wildcard or names a missing table, each probe reads `pg_locks`.

## Tests

`a_table_that_passes_during_a_vacuum_is_noticed` failed before.
`known_issue_a_vacuum_that_is_cancelled_between_two_probes_hides_a_passing_table` shows the rest.
