# A leader that was starved of processor time kept the lead

**Found by** our own measurement of [a wave on two cores](../../decisions/load/the-wave-on-two-cores.md), and reproduced by an independent test,
by a model.

## How it showed

A leader was held to a tenth of a core, under 20,000 changes a second, beside two idle voters. After 30 s a commit took 21 s
to reach a tablet.

## Cause

It still answered heartbeats in time, and nothing else moved the lead.

## Fix

While checkpoints advance but are over 2 s late, the leader takes 30 naps of 10 ms. If they last over twice as long as they
should, it asks the other voters to do the same, and after two such rounds hands over to one that kept time.

Lateness alone would not do: under a load that no voter can bear, each new leader would hand over in turn. Nor would a
measure of spare processor time, since an idle follower always has more than a busy leader. Waking late shows a quota or
a paused machine, and hardly depends on the node's own load. Voters with equal quotas can still take turns, so each
rests between handovers, from 10 s doubling to 10 minutes. Nothing moves during a copy or inside one large transaction,
which a new leader would begin again.

## Cost

A handover, and nothing while commits are on time. A leader that wakes on time but has slower cores, or a slow disk that does
not hang, still keeps the lead.

## Test

`a_leader_that_is_starved_of_processor_time_hands_over`.
