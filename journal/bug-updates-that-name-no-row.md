# Updates that name no row starved a table's copy

Found by an independent test of Postgres as a source, by a model (generated keys), and known before (partitions' keys).

## How it showed

Under steady updates, a table's copy restarted for ever. Either its primary key was a generated column, on Postgres 14 to
17, or a partition had gained a key that its root lacks. For the first, `validate` only warned, wrongly, that Postgres
rejects the updates, and `status` said to add a primary key.

## Cause

Postgres accepts those updates and deletes, but streams nothing that says which row they mean. `validate` took every table
with no streamed identity for one whose updates fail.

## Fix

`validate` refuses a generated key by name, as it does the partitions, with a fix that the test applies. `status` shows the
same findings if either arises later. It costs nothing: such a table was already copied at each update.

## Still open

A partition that gains its own key still holds the table's readers for as long as its updates go on. No row is wrong.
These designs were worked through, and none was built:

| Design | Counter-example |
| --- | --- |
| Know rows by the partition's key | Two partitions may each have id 5, and a delete says only `id = 5`. |
| Add the root's partition key to that | A delete lacks those columns unless they are in the partition's key. |
| Let the copy finish, and publish it as of its snapshot | Other tables have moved on meanwhile, so a checkpoint would mix two moments. |
| Stop the stream for the copy | Every tablet would wait for one table. |
| Fetch all rows with that key, from every partition | Sound, but keyless rows are indexed by their whole contents, so the stored ones cannot be found. It needs a second index. |

## Test

`a_generated_key_is_refused_with_a_fix_that_works` failed before. `known_issue_a_partition_gains_a_key_of_its_own` is
expected to fail.
