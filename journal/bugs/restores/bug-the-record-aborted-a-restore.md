# The record aborted the application's `pg_restore`

**Found by** a tester of 0.5.0.

## How it showed

The database's owner ran `pg_restore --clean`. It died at the record with "permission denied for large object", before any key or index was restored.

## Cause

`pg_dump` takes every large object, and a failure to open one for writing is fatal to `pg_restore`.

## Fix

The record is writable by `pg_database_owner`. A leader adds that grant to a record of an earlier release. The restore then completes, and the record goes back as in any restore.

This is only part of a fix. Only an object's owner may drop it, so `pg_restore` still reports errors for the record and exits with 1, and it still stops
under `--single-transaction`. The manual gives a command that avoids that. These were considered for the rest:

| Option | Why not |
| --- | --- |
| Give the object to the database's owner | That takes membership in the owner's role |
| Keep the record in a setting of our role | A custom setting needs a privilege, and every login would parse up to 2 MB |
| Move the record to a new OID now and then | DDL for ever, and no help for a dump that is restored at once |
| A table, as on MySQL | It needs a privilege, and is dumped too |

## Cost

The database's owner can now forge the record. It could already change every row and drop the publication.

## Tests

`the_databases_owner_can_load_a_dump_that_has_the_record`.
