# A row could never be fetched by a key whose type was in a closed schema

Found by an independent test of Postgres as a source, by a model.

## How it showed

An update left out a large value that had not been kept. The fetch by key failed for ever, with `permission denied for
schema`, or with `invalid input syntax for type oid` for a `regclass` key. The table's readers got no checkpoint.

## Cause

The condition named the key's type and operator, which takes `USAGE` on their schema. Reading the column does not. It also
cast the printed value straight to the operator's type.

## Fix

`CASE WHEN false THEN key ELSE 'value' END` gives a value the column's type without naming it, and the planner folds it to
a constant, so the index is still used. Where the operator itself cannot be named, as for `citext` in a closed schema, the
printed text is compared. So it is for a value that names an object, which may be ambiguous or in a closed schema.

## Cost

Comparing text uses no index on that column. `validate` warns of a closed operator, and gives the `GRANT`.

## Test

`a_row_is_found_by_a_key_whose_type_or_value_names_a_closed_schema` and
`a_row_is_fetched_through_the_index_of_a_key_in_a_closed_schema`. Both failed before.
