# Voters elected leaders for ever beside the record of another owner

**Found by** a tester of 0.5.0.

## How it showed

A dump brought another cluster's record. Three voters gave up the lead in turn, 60 times a minute, and no command was named. Seed 77100050168 of the simulation did the same.

## Cause

A superseded leader left Raft, found the next leader, and joined it. So the voters never lost their majority, and never came to the wait that names `voters recover`.

## Fix

A node that was superseded rejoins only a leader whose start the record names. A load that replaces the tables now also waits for `adopt`, which takes the record over.

## Cost

Such a node stays out while it cannot read the record.

## Tests

`superseded_voters_stop_electing`, and `seeds_that_once_failed_hold`.
