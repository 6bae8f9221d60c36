# A concurrent detach brought its rows back

Found by an independent test of Postgres as a source, by a model.

## How it showed

With `publish_via_partition_root`, a transaction that had written a partition was open when `DETACH … CONCURRENTLY`
began. Its rows came back after the repair, and stayed for good.

## Cause

The first half of a concurrent detach commits without waiting for writers, and ingest copied the table at once. The
open transaction was then streamed as the root's. It is worse than that: unless Postgres has to add a `CHECK`, nothing
invalidates the sender's route for the partition. Decoding by SQL showed that even a later write, straight to the
partition, arrives as the root's for as long as the detach is pending.

## Fix

A description lists a table's detaching heaps, and a new one starts a changeover: the copy waits for their writers, and
for a new stream, which has no such route.

That remedy cannot be used for a publication of all tables. Working out a fresh route for a pending partition crashed
Postgres 15.18 in the same experiment, and a new stream would force just that. There, the copy waits for the detach to
end, which locks out writers and drops the route. `status` says so, and names `FINALIZE`.

Waiting for the end everywhere was simpler, but an interrupted detach would then hold readers for no reason.

## Cost

The table's readers wait for the partition's open writers, and the stream restarts once. Under `FOR ALL TABLES` they
wait for the whole detach.

## Tests

`a_write_that_is_open_during_a_concurrent_detach_does_not_bring_its_rows_back` and
`a_write_to_a_partition_whose_detach_was_interrupted_is_not_its_former_roots`. Both failed before.
