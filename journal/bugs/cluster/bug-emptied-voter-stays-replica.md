# An emptied voter whose name was late served as a ready read replica

**Found by** our own work on [names](../../decisions/cluster/names-and-the-roster.md), and reproduced by an independent test, by a model.

## How it showed

A voter came back with an empty disk, at a new address, with no `--advertise`. DNS still led to the old address. It became a
read replica and reported ready, a rolling restart went on to the next voter, and checkpoints stopped.

## Cause

Such a node has the same disk, command line and view of the cluster as a new replica that starts while a voter is down.

## Fix, in part

An empty node with no `--advertise` that finds a voter silent now waits, not ready, and says why. The wait ends when the voter
answers, when its name leads here, or after 40 s, which is longer than Kubernetes caches DNS.

## What remains, and why

DNS that is stale for longer still gives a ready replica. No rule can tell the two nodes apart, so waiting without a limit
would keep every new replica out while a voter is down. That includes the node that is started to replace a dead voter under
a new name. `--advertise` removes the doubt.

## Cost

A new replica with no `--advertise` is ready up to 40 s later, if a voter is down.

## Tests

`an_emptied_voter_whose_name_is_late_waits_for_it`, `a_new_replica_waits_for_a_silent_voter_only_until_that_answers`, and
`known_issue_emptied_voter_whose_name_outlasts_the_wait`.
