# No slot could be made beside jobs with many savepoints

Found by an independent test of Postgres as a source, by a model.

## How it showed

Two overlapping jobs took a savepoint for each row of a table that was not synced. Every attempt to create the slot failed
with `initial slot snapshot too large`, so there was no first start, and no commit after a failover.

## Cause

The slot was created with `USE_SNAPSHOT`. For that, Postgres lists every uncommitted transaction id in a range, savepoints
included, in an array about as long as `max_connections`. We used the snapshot only to wait for commits that are before the
slot's position but not visible yet, as when they wait for a standby.

## Fix

The slot is created with no snapshot. We then take a new transaction id, and wait until no lower one is running. Comparing
two ordinary snapshots would not do: a snapshot does not list a running id above the last one that completed.

## Cost

Creation waits for one more round of open write transactions, after the two that Postgres waits for. `status` names them.

## Test

`a_slot_is_created_beside_transactions_with_many_savepoints` failed before with that error.
