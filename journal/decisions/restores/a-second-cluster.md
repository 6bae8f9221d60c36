# Postgres keeps a second cluster out

## The problem

A node that is emptied or restored knows only `--peers`. If the voters have changed since, and the real leader's calls do
not reach it, it starts a cluster of its own. Emptied, it made a second slot, and tablets behind one load balancer could
go back and forth between two histories. Restored, it was worse: it would find the real cluster's slot ahead of its own
position, take that for a gap, and drop it. The only thing that the two share is Postgres.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Refuse to found a cluster while any slot of ours exists | Losing all disks would need an operator, and a restored node is not founding. |
| Record the voters in a slot's name, and refuse a cold start by other voters | It needs no clock. But changing voters would need Postgres, a rebuild on new addresses would need an operator, and a standby does not inherit the mark. |
| Look for an active slot | Two clusters with different slots can both look before either starts. |
| **An advisory lock, on the connection that looks at the catalog** | |

Every commit must be [seen on that connection](../schema-changes/ddl-that-streams-nothing.md) before it is applied, so a cluster that has lost
the lock publishes no further commit.

## What a plain lock gets wrong

- **A dead holder.** After a power cut Postgres can keep the connection for hours. A holder queries every second, so one
  that has been idle for 3 s is ended. A cold start with no such leftover waits for nothing.
- **The lock is free at every change of leader.** A waiting impostor would take it then. So a cluster that has met a rival
  records that in its log, and waits until the rival has been gone for a minute.
- **The loser may already be serving.** It logs a vouch for no incarnation, which makes every node of it unready. At
  first that took effect with the next checkpoint, like every event, so a loser whose log ended inside a transaction or a
  repair went on serving stale rows. Now any vouch ends the last one as soon as it is applied.

## What remained

An impostor that first arrived while the real cluster was not connected won. I called that safe, since both copy one
source. It was not: the impostor served its own, older config file, and checkpoints went back. It happened in 6 runs of 10 when
Postgres restarted at that moment.

The option that I had turned down, recording the voters in Postgres, is [what replaced this](a-majority-and-a-witness.md).
Its three costs are real, and we now pay them. The lock stays, to tell apart deployments whose voters have the same names.
