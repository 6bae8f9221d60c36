# Read replicas stayed with a feeder whose disk hung

**Found by** an independent test of the cluster's faults, by a model.

## How it showed

The leader's disk hung under load, and it handed over. The new leader's replicas then moved to the hung node, got nothing,
and failed their probes for as long as the disk hung. Up to all eight were down.

## Cause

A node offered itself as a feeder while it was connected, and answered each pull with no entries, so the feed was never
lost. A replica leaves a late feeder only for one that does not lead and whose log reaches back far enough. There was none.

## Fix

A node that has applied nothing for 10 s, while entries wait or while it is out of touch, no longer offers a path and
refuses pulls. Its replicas start again from a survey, which falls back to the leader and then to a copy. The second
condition covers a replica or follower whose log cannot be written, and which so has nothing waiting to be applied.

## Cost

A stall of over 10 s may cost a replica a copy, if no other log reaches back far enough.

## Test

`a_replica_leaves_a_feeder_that_hangs_even_if_only_the_leader_is_left`.
