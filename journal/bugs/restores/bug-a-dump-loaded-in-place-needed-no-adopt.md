# A dump that was loaded in place took commits back with no `adopt`

**Found by** a tester of 0.5.0.

## How it showed

After `pg_restore --clean`, a published row left the tablets at once. After `DROP SCHEMA public CASCADE`, they first lost every row.

## Cause

The server, the database and the slot stay the same, so the load counted as DDL.

## Fix

If every followed table has gone together with its schema or the publication, the last published change counts as lost (`reload.rs`). A record that goes back
was no good as the sign: it comes long after the drop of the schema, and a dump may leave it out.

A load of some tables, or of rows alone, still passes for a migration. So does any load on MySQL or MongoDB.

## Cost

A migration that drops the schema of all synced tables waits for `adopt`.

## Tests

`a_dump_that_is_loaded_in_place_waits_for_adopt`.
