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

## Partitions with keys of their own

A partition that gained its own key still held the table's readers for as long as its updates went on. No row was wrong.
These designs were worked through, and none was built:

| Design | Counter-example |
| --- | --- |
| Know rows by the partition's key | Two partitions may each have id 5, and a delete says only `id = 5`. |
| Add the root's partition key to that | A delete lacks those columns unless they are in the partition's key. |
| Let the copy finish, and publish it as of its snapshot | Other tables have moved on meanwhile, so a checkpoint would mix two moments. |
| Stop the stream for the copy | Every tablet would wait for one table. |
| Fetch all rows with that key, from every partition | Sound, but keyless rows are indexed by their whole contents, so the stored ones cannot be found. It needs a second index. |

The first was dismissed too soon. Its counter-example is rare, since such ids nearly always come from one sequence, and it can
be noticed. So the columns that all the partitions' keys share are now a *presumed key*, and everything that exists for keyed
tables applies, large values included. Three things check it:

| A key is repeated | What shows it |
| --- | --- |
| By an insert, or a change of key | The key has a record. Such a table keeps one even for a row in no bucket, or deleting that row would remove its twin. |
| In a snapshot | The copy counts its keys, as for a keyless table. An attached partition is copied with all the others. |
| By the stream, before the copy has reached the first row | The copy is asked for the keys that the stream created, and must have none of them. |

Only a snapshot's evidence ends the presumption, so moving a row by an insert and then a delete costs one copy. A table that an
earlier release followed without a key keeps doing so until its first update, since a new key changes every row's subkey.

It costs a record for each row in no bucket, and a second reading of each change's fields. A table that does repeat its key, or whose
partitions' keys share no column, is as it was: right, but copied at each update. That still needs the second index.

## Tests

`a_generated_key_is_refused_with_a_fix_that_works` and `a_partition_that_gains_a_key_of_its_own_is_followed` failed before.
`presumed_keys.rs` has the repeated keys, and `known_issue_partitions_repeat_a_key_of_their_own` for what is left.
