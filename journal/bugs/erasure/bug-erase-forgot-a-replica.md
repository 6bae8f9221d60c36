# `erase` said Done while a replica held the row

The project had recorded this as a limit. An independent test, by a model, reproduced it.

## How it showed

A read replica had been down for 13 s. `erase` exited with 0, and the replica's disk still held the deleted row.

## Cause

A replica was known only for 10 s after its last call, since replicas come and go with the load.

## Fix

Each voter keeps, in `log/replicas`, the name of every node that has called it with the cluster's history or asked it for a copy.
The leader gives its list to each voter that it admits, so replacing all disks in turn loses none. `erase` fails for a name
under which nobody answers, until `--forget` says that its disk is gone.

The list is not in the log. A replica must be able to join while ingest is stopped, and an older voter could not read a new
kind of entry.

Bucket names, users' ids and short fragments of text still stay, as docs/erasure.md lists.

## Cost

Where replicas are scaled down or change their addresses, `erase` needs `--forget` once for each.

## Test

`a_replica_that_is_down_fails_it_until_an_operator_forgets_it`, in `crates/bucketsync/tests/operating/erasure.rs`.
