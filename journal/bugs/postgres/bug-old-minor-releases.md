# Old minor releases of Postgres passed `validate`, and then lost deletes or never started

Found by an independent test of clients and connectors, by a model.

## How it showed

- On 15.4 and 16.1, a `FULL` table had a row filter on a column that had been added with a default. Deletes of older rows
  never reached tablets.
- On 14.1, a node never became ready, and said only `syntax error`.

## Cause

Both are faults of Postgres. Before 15.6 and 16.2, pgoutput gives an old row NULL in place of such a default, so the filter
rejects the delete and nothing is streamed. On 14.1 a replication connection rejects SQL that 14.2 accepts.

## Fix

On those releases of 15 and 16, a description leaves out a table whose filter reads such a column, of its own or of a
partition. So `validate` fails, and it counts as a table that is not published: if it was being synced, its readers are
held. Both give the fix: upgrade, or rewrite the table, which
stores the default in each row. Refusing the releases outright would have stopped databases that work. A connection to 14.0
or 14.1 is refused by name.

The same fault lost deletes from a `FULL` table whose primary key includes such a column. A NULL there now causes a copy, as
it does with no key. That was checked on 16.1, where it failed before, and has no test in CI.

## Cost

One more query in each description, on those releases only.

## Test

`a_table_whose_deletes_would_be_dropped_is_not_synced_until_it_is_rewritten` and
`a_release_that_cannot_run_our_sql_is_refused_by_name`. Both state the version, since CI has only recent releases.
