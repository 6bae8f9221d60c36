# A copy from a hung disk never ended

Found by an independent test of replication, by a model.

## How it showed

One follower's syncs hung. New replicas that put it first in their order of sources waited for ever, and logged nothing.

## Cause

The hung node still answered, and keepalives held the connection open. Neither the offer nor a piece had a time limit.

## Fix

A peer that is out of touch, or whose copy has failed, is a source only if no other is. A sender that gives nothing for 15 s is
left. The time counts from the last piece that arrived, since pieces queue behind each other. It doubles after each such
failure, or a slow link could never finish a piece.

## Cost

A sender that needs over 15 s to flush for its offer is asked again.

## Test

`a_sender_that_hangs_is_left_for_another`, in `crates/cluster/raft/tests/nodes/copies.rs`.
