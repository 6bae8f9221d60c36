# A vacuum hid a short-lived table

The project had [foreseen it](../../decisions/schema-changes/counting-dead-catalog-rows.md). An independent test, by a model, reproduced it by pausing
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

## A vacuum that is cancelled

One that begins and is cancelled between two probes leaves neither lock nor count. Nor does an index scan by any session, which
can mark the same entries as dead.

| Option | Verdict, by reasoning |
| --- | --- |
| Take any dead type for a passing table | Each temporary table would hold every wildcard's readers. |
| Discount those by the dead rows of temporary schemas | The two counts are not taken at one instant. |
| The highest dead OID, as for the publication's entries | Neither index of `pg_depend` has both a table's OID and its schema. |
| Count dead types by schema, in the index of their names | Creating a table marks the dead entries of its namesake, so a recurring name would leave the count as it was. |
| A new version whenever the horizon moves | Sound, but each `DROP` would cost several more descriptions and holds. |
| **Leave the vacuum nothing to remove** | Chosen. |

With each new version, a plain index scan takes the removable rows out of the count. The probe notes what keeps the others: the
oldest transaction id of the slots, any older one of a session, and the open transactions and savepoints. While all of those last, the count
cannot fall. They are read again only when `pg_type` has other dead rows, as it does after any passing table. If one has gone, that is a new version.

A first draft scanned at every probe. The scan would then have been just such a traceless vacuum. Another noted the open transactions at
every version, so that a busy database with temporary tables would never have settled.

## What it rests on

Marking an entry is a hint, which Postgres [could skip](../postgres/bug-a-skipped-hint-hid-a-passing-table.md).

## Cost

While a query has a wildcard or names a missing table, each probe reads `pg_locks`, and counts the application's types in the same round trip.
That was not timed. After a `DROP`, a temporary table can cause a few brief holds, until the slot has passed it.

## Tests

`a_table_that_passes_during_a_vacuum_is_noticed`, `a_vacuum_that_is_cancelled_between_two_probes_hides_no_passing_table` and
`a_dead_row_that_becomes_removable_hides_no_passing_table` each failed before its fix.
