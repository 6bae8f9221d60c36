# A node with an older `--peers` never found the cluster

Found by an independent test of replication, by a model.

## How it showed

All voters were replaced and the old machines switched off. A replica that started with the old command line waited for ever.
So did the new voters, if all came back with empty disks.

## Cause

Only nodes that knew themselves to be voters read the record, so that hundreds of replicas would not take Postgres's connections.
And founding a cluster needed every seed.

## Fix

A node that finds no voter of its cluster reads the record after 2.5 s, and then every 10 s. Such a rare call closes its
connection at once. Empty voters that the record names, and their own seeds do not, found the cluster once all of them
answer. They first give the seeds 3 s, since those may be meant to take over.

If every recorded voter is among the seeds, and another seed is gone, the nodes still wait. That cannot be told from the first
start of a larger cluster. `voters recover` settles it.

## Cost

While no voter answers, each replica makes one short connection to Postgres every 10 s.

## Tests

In `crates/cluster/raft/tests/nodes/voters.rs`: `a_replica_whose_peers_are_all_gone_finds_the_voters_in_the_record` and
`emptied_voters_that_only_the_record_names_start_afresh`.
