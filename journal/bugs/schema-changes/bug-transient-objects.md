# `REINDEX CONCURRENTLY` starved a `regclass` column's table, and temporary names stayed

Both were known limits of [values that name objects](../../decisions/schema-changes/values-that-name-objects.md), reproduced by an independent test, by a
model.

## How it showed

- While a job reindexed an unrelated table, readers of a large table with a `regclass` column got no checkpoint.
- A row named a temporary table. Tablets kept `pg_temp_6.scratch` after it had gone.

## Cause

We did not know which objects a table's rows name, so one rule served all tables. It watched indexes, which made each
replaced index restart the copy. It did not watch temporary objects, which would have done the same.

## Fix

Indexes, TOAST tables and temporary objects are now *transient*, and are watched only for a table that has named one. Each
streamed or copied name is looked up. The first transient one marks the table and asks for a new description, whose wider
digest differs and causes a copy. A copy also marks the table for a name that it does not know, which cannot repeat.

## Cost

A lookup for each copied name. A table with a `regclass` column is copied once after the upgrade, which is how it is
marked. The mark is never taken off, and a marked table is copied when any such object goes, temporary ones included. So
steady maintenance can still starve a large table whose rows do name indexes.

## Test

`replacing_an_index_costs_no_copy_unless_a_row_has_named_one` and `a_temporary_object_is_followed_until_it_goes`. Both
failed before.
