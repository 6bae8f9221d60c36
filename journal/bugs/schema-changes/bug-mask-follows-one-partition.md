# A mask is followed in only one partition of a table

Found by an independent test of the fixes to masks, by a model. The cases of children, of `publish_via_partition_root` and of the swap came from
looking for the same mistake.

## How it showed

Under `SELECT *, '***' AS ssn`, a table's second partition was detached and its `ssn` renamed to `tax_id`. A config that read it with the same
mask then sent the real values, and `status` had no problem. Under a wildcard they stayed hidden until the disks were lost. Sub-partitions
and `INHERITS` children leaked too. So did a swap to a table that had a new `ssn` beside the old values in `ssn_old`.

## Cause

[The earlier fix](bug-mask-comes-off.md) kept one mask for each root, with the OID and column number of one partition. No other had anything
to be followed by once it left. And a search by name stopped at the first column of that name.

## Fix

A mask lists the OIDs of all the other tables under its root, grouped by the column's number in them. Each is followed, and the results are
merged again: one mask for each root, and one for the tables that have left it and are not read. A mask for each partition would be simpler, but
would repeat every column's name 900 times for 900 partitions, and hold readers for each new one.

Partitions that are published as their root have no known column numbers. They are listed without one, and matched by name when they leave.

A search by name that finds the name also hides each new column that comes before it, since Postgres adds columns at the end, and each whose name contains
it. Hiding every new column would withhold the very column that an ordinary swap is made to add.

## What stays

Nothing in the catalog says where a swap copied values to. A new column with an unrelated name, placed after the one with the masked name, is
taken for an ordinary new column. `masks::known_issue_a_swap_copies_masked_values_to_an_unrelated_name` shows it.

Readers do not wait for a new partition to reach the record. One that is created, detached and renamed while the record cannot be written is forgotten
if every disk is lost before the next write.

## Cost

Up to 11 bytes for each partition and masked column in the state and the record, and a write of the record when partitions come or go. Earlier
releases ignore the new field. A swap that adds a column such as `ssn_verified` has it hidden until a query selects it, and `status` names it.

## Test

`masks::a_mask_leaves_with_*`, `masks::a_swap_does_not_unmask_a_column_by_giving_its_name_to_another` and
`masks::a_new_partition_does_not_wait_for_the_record` in `crates/ingest/core/tests/postgres`.
