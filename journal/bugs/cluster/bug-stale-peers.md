# A node with an older `--peers` never found the cluster

Found by an independent test of replication, by a model. A later one, of the core, found the cases with emptied voters.

## How it showed

All voters were replaced and the old machines switched off. A replica that started with the old command line waited for ever.
So did the new voters, if all came back with empty disks. If only one voter had been replaced, they waited for the former one,
and `voters recover` was refused. A cluster that had grown from one voter silently went back to one.

## Cause

Only nodes that knew themselves to be voters read the record, so that hundreds of replicas would not take Postgres's connections.
And a new cluster was founded from the seeds, not from the record.

## Fix

A node that finds no voter of its cluster reads the record after 2.5 s, and then every 10 s. Such a rare call closes its
connection at once. Empty voters that the record names found the cluster themselves, once all of them answer. They first give
silent seeds 3 s.

The seeds still take over if all are empty and answer, and they include every recorded voter or none. If they include every
one, and a further seed is silent, the nodes wait: that cannot be told from the first start of a larger cluster.
`voters recover` now settles it.

## Cost

While no voter answers, each replica makes one short connection to Postgres every 10 s.

## Tests

In `crates/cluster/raft/tests/nodes/voters.rs`: `a_replica_whose_peers_are_all_gone_finds_the_voters_in_the_record` and
`emptied_voters_that_only_the_record_names_start_afresh`. In `crates/cluster/recovery/src/step/tests.rs`:
`emptied_voters_do_not_go_back_to_the_seeds_from_before_a_change_of_voters`.
