# A mask forgot a copy of its table

A model found it, in a test of renames.

## How it showed

Under `SELECT *, '***' AS ssn FROM people`, a migration left the masked values in `old`, beside a new `ssn`. With no leader running, the table was renamed and rebuilt.
A deploy of its new name then sent `old`. So did plain `CREATE TABLE persons (LIKE people)` with a copy of the rows, which needs no fault.

## Cause

A new mask kept within an earlier [pin](pinning-the-star.md) only if their tables shared an OID or a name. A copy has neither, and no catalog says where its rows came from.

## Options

| Rule for a mask of the same name | Verdict, by reasoning |
| --- | --- |
| Always keep within the earlier pin | `customers` would get only the columns of `staff`, if both mask `email`. |
| Only if the earlier table has been dropped | It misses a rebuild that keeps the old table, and one drop would cut down every later table. |
| Only if the new table's OID is later | A copy can be made long before its swap, and MySQL has no such order. |
| Leave out only what the pin has been seen to leave out | It misses a column that was renamed in the same outage. |
| **Take a table with half of the pinned columns for a copy** | Chosen. Its other columns are left out, unless the first table is still read and has never had them. |

A constant that never covered a column, such as `'todo' AS kind`, passes nothing on. The rule runs only when a mask is first pinned, and spares what the stream already sends.

## A regression

The first version covered values that are made from other columns too. A model's test of the fix showed `*, uid AS id FROM orders` losing columns to the pin of `users`, with no deploy, and at the upgrade.
Such a value has no pin until a column has its name, so the rule ran at every review. It now covers only the masks that are pinned before their table is first served.
The test is `a_computed_value_takes_no_column…`. So `*, name AS ssn` still forgets a copy, which is a known issue. Covering it only at a deploy, and never for `id`, is untried.

## Cost and limit

A table that only resembles one that is no longer synced loses its other columns from `*`, until the query names them. `status` lists them. A pin also stores the names that it has left out.

A table with most of its columns renamed, or a mask of another name on a copy, starts afresh. Nothing then links the two but the values.

## Tests

`a_mask_outlasts_a_table_that_is_renamed_and_rebuilt_unseen` and `a_mask_moves_to_a_copy_of_its_table` failed before. `a_mask_takes_nothing_from_another_table_that_has_the_same_masked_name` guards the other side.
