# A restore of Postgres in mid-transaction stopped sync until the app wrote

**Found by** a tester of 0.5.0.

## How it showed

Postgres was restored to just before a transaction that was partly in the log. `status` said that the connection had failed, until the first write to a published table.

## Cause

`Replication::resume` waited for that transaction or for WAL beyond it, and markers begin only after it has returned.

## Fix

It compares the transaction's position with the end of the WAL first.

## Cost

One round trip, when a transaction is unfinished.

## Tests

`a_restore_to_just_before_an_unfinished_transaction_needs_nobody`.
