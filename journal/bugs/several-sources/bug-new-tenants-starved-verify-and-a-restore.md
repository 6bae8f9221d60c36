# New tenants starved `verify` and a restore

A [recorded run](../../decisions/tests/promises-checked-for-0-5-postgres-and-shards.md) found both. No release has them. Each rule waited for a time with no move, and a new tenant is [a move too](../../decisions/several-sources/tenants-and-their-moves.md).

## `verify` started again at each move

It did so silently, and with no limit. A comparison that takes an hour would never end in an app that gains a tenant every half hour. In the run, 48,000 rows were not verified in two minutes.

The reason was that a move writes a tenant's records after the snapshot, and changes the shard at which its rows count.

| Option | Against |
| --- | --- |
| Refuse after some restarts | It ends the hang, but `verify` stays out of reach |
| Keep moves waiting | Their tablets would wait as long as `verify` runs |
| **Count a moved tenant's rows where they were at the start, and do not compare them** | Those rows are not named if they differ. They still count towards the totals that each node's store must match. |

The move's own ops were already in each source's drift, by which the totals are brought to one checkpoint. The former home is read from the link just before that changes. **A slip that the test caught:** a placed row is counted by the record that it had at the start, and a move replaced that record without noting it.

## A start from restored disks served nobody

After a loss, a cold start waited until no move was under way, since the lost log may have ended some. With moves that overlap, as when shards are rebalanced, that time never came.

A lost log cannot have ended a move that was opened after the new term's first marker through the directory. So the start now waits only for the tenants that were moving by then. While `homes` is being repaired
the list stays open, since a repair opens its moves late.

## What is left

A deploy becomes active, and `verify` and `erase` begin, only at a moment with no move. At 15 new tenants a second, deploys took 2 to 3 s on a loaded machine. If moves overlap without a break they wait, and so does the first config on empty disks.
A deploy could instead mark the open moves as touching every bucket. But one large move would then hold every tablet, and the comparison of edited definitions would have to allow for a tenant whose records are frozen. That was not tried.

**Tests.** `verify_outlasts_new_tenants_and_moves`, `a_restored_node_serves_while_moves_overlap` and `known_issue_a_deploy_waits_while_moves_overlap`.
