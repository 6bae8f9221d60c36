# An event trigger kept a cluster from starting

Found by an independent test of the Postgres connector, by a model.

## How it showed

`validate` passed, and the node waited for ever with `relation "ddl_log" does not exist`.

## Cause

The record is created with a `GRANT`, which is DDL. The database's audit trigger ran under our search path, which has only `pg_catalog`.

## Fix

If the grant fails, it is tried with the search path that the role's other sessions have. If that fails too, as when the trigger needs
rights that we lack or forbids DDL, the record is created without it. A role believes its own copy either way.

## Cost

Without the grant, other roles cannot read the record: a dump by one that is no superuser fails, and a change of our role loses the
record. The log gives the statement that mends that.

## Test

`record::no_event_trigger_keeps_the_record_from_being_created`
