# What a restore leaves no sign of

Four known limits were gone through once more, on paper. In nearly every case, a history in which the cluster must carry on gives it the same bytes as one in which it should not.

## Nodes that are resumed from a snapshot of their memory

Op ids are used again under the same [bookmark](../../decisions/restores/the-tablet-says-which-history-it-is-from.md).

| Design | Counter-example |
| --- | --- |
| Draw a new branch when the wall clock jumps against the monotonic one | Both come back with the snapshot, and ops are published before anything sets the clock. |
| Draw one when a tablet is ahead of the log | By the time that it returns, the log may have passed it. Any tablet could also claim it. |
| Draw one every few seconds | The kernel's generator is in the snapshot too, and each branch sends every tablet a bookmark. |

Only the hypervisor knows. Restarting the nodes, as the manual says, gives them that knowledge.

## A former voter, restored with a disk image of the source

[A base backup now shows](../../../docs/failover.md#restore-both-sides). An image has the bytes of a reboot before the change of voters, and the real cluster is cut off from both by assumption.
[The designs](bug-what-a-cold-start-cannot-know.md#a-second-cluster) all make each reboot, or each outage of the source, an outage of the fleet.

## A write checkpoint that goes back

| What is left | Why |
| --- | --- |
| A client first chose a number above the clock after the backup | Its restored record says *assigned*, as nearly all do. [Renewing those](../write-checkpoints/bug-a-high-write-checkpoint-went-back.md) would make the fleet wait for the source. Renewing only those of users with a ceiling would work, and is not built: only the leader knows the ceilings, so they would need a new kind of entry in the log. |
| Over 256 users chose such numbers | The record is written whole, so it needs some bound. |
| The record is gone, and the tablet names no bucket | Its request is that of a new tablet, which a number would release early. |

## A checkpoint below one that was only announced

A request names the ops that a tablet has, and not the checkpoints that it was told of. A node that serves stale, or was restored with the source, has no other way to learn of one. The tablet never applied it, so no row goes back.

The bound of 256 eras stays because tablets are not trusted: with none, one request could use up every era.
