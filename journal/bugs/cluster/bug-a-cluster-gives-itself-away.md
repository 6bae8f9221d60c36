# A cluster gave itself away

Found by an independent test of the operator's tools, by a model.

## How it showed

Two deployments shared a cluster secret. A replica of one took the address of the other's dead voter, or one voter's `uri`
or `--peers` named the wrong deployment. After a restart every voter, also those with correct files, replaced its data with
a copy from the other cluster and served that cluster's rows. `status` said Healthy.

## Cause

A survey followed every name in every answer, and took the leader with the highest rank, though ranks of two histories have
nothing to do with each other. The check for foreign data ran only if the node was a member of the leader's cluster. A node
that was not a member became a read replica, whatever it held.

## Fix

- `Survey::add` sets aside the answer of a node of another history. It counts as silent, and the names in it are not
  followed. So every decision compares numbers of one history only, and a majority can make a cold start beside a stranger.
- `recovery/src/allegiance.rs` says which leader a node may join. A voter's data is never replaced. A replica's is, if the
  seeds and the record both name the new cluster, since replicas must follow a rebuild. An empty node needs one of the two,
  and no rival. It reads the record once before it follows.
- Every call carries the caller's history, and a node of another refuses all but reports, admissions and copies. Before,
  a stranger at a voter's address also took admin questions and swapped loads, which decide where tablets are referred.
- A replica checks the history of the copy that it is offered.

## What did not work

- Forbidding any change of history would strand every replica after the voters' disks are all lost, which needs no operator.
- An empty node first waited a second for the record. It was refused, its reading expired three seconds later, and it then
  followed the wrong seeds as if Postgres were down. Now a node that has once read the record does not go without it.
- With strangers counted as silent, 3 of 3,000 simulation seeds never recovered. Voters that could not start without one
  waited for it, and did not ask for an operator. And a voter whose cluster had been founded anew stayed in Raft for ever.
  Both now say what is wrong. In seed 11003388 the strangers were only read replicas by their own logs, which blocks a start just as much.
- A further seed restored two voters and the record to before a rebuild. They started beside the third, which held the later
  cluster. So a stranger still stops a cold start if it is a fellow voter by its own log, and of a later generation.

## Cost

An empty replica opens one short connection to Postgres, and waits up to 2 s if that hangs. An empty node with mostly stale
`--peers`, and a replica after a rebuild, need Postgres to join. A former voter with a replaced cluster's data must be emptied.
Calls gain an optional field, which older releases ignore.

## Tests

`crates/cluster/raft/tests/nodes/strangers.rs`, and the tests of strangers in `crates/cluster/recovery/src/step/tests.rs`.
