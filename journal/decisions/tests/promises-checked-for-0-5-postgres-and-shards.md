# The promises of 0.5.0, checked on Postgres and shards

A model that wrote none of the code listed what the brief and the manual promise, recorded tablets under writes and faults, and judged the records. **No wrong state and no lost commit was found.** Two stalls were
found and fixed, and a third is a known issue. The recorders share no code with the project, and are not in this repository.

## The two recorders

Each runs three voters, a read replica, real Postgres 17 servers and 14 tablets. These stay, roam, hang up, read slowly, start afresh or fetch snapshots, over HTTP and WebSocket. They follow the stock core's rules, and are no stock SDK.

| | One database | Shards and bulk jobs |
| --- | --- | --- |
| Data | 26 tables and 13,000 rows, with joins, shares, a tree, denials, time and masks | Up to four databases and 280,000 rows, with a grant and a denial across sources, a join, a share and two large tables |
| The truth | A replay of the commits, and rules written by hand | Each transaction ends by summing, in SQL of its own, what each user is due |
| A checkpoint must be | The answer at its commit | The sums at one commit of each source, and of each tenant |
| Runs, of 30 to 150 s | 6 | 39: 21 with `tenants`, 12 with shards alone, 6 on one database |
| Checkpoints judged | 34,069 | 81,468 |

Together they had 677 faults and commands, 515 moves, 7,858 write checkpoints and 232 million rows compared. The second judge caught each of nine planted bugs.
Most runs were of ce3f7259. In 11, a private build deferred every bulk change and opened every commit of over 64 kB, since the disks were in memory. Four ran the fix below, before its last correction. Two further runs, not counted here, passed on the final fix.

## What was judged

| Promise | Where | Verdict |
| --- | --- | --- |
| Exact rows, whole commits of each source, and access as of the same checkpoint | Brief; guarantees | Kept |
| Checksums match, and compaction changes none; one checkpoint has the same rows on every node | The same | Kept |
| Rows and checkpoints only move forward, and a later connection sees what any tablet saw | The same | Kept |
| Every commit arrives once a fault is over | The same | **Broken** after a restore while moves overlapped; fixed |
| A write checkpoint follows the writes to every source, or to the user's tenants | Guarantees; several sources | Kept |
| No shard's row overtakes an earlier commit of the directory | Several sources | Kept |
| No tablet sees half of a move, or its new home with older rows; unchanged rows are not sent again | The same | Kept |
| A source is added by a rolling restart, and removed at one checkpoint | The same | Kept |
| A deferred table, or a commit that is set aside, shows whole or not yet | Ingest | Kept |
| A deploy switches at one checkpoint, also when it turns `tenants` on or off | The same | Kept |
| `verify` ends, and finds no difference | Troubleshooting | **Broken** by each new tenant; fixed |
| A published commit leaves the tablets only after `adopt` | Failover | Kept; judged on one database only |
| An upgrade from 0.4.1, node by node, under writes and kills | Changelog | Kept in three runs, two in 128 MB beside bulk jobs |

The faults came singly and in pairs:

- **Nodes:** kills, pauses, partitions, drains, a frozen or cut-off zone, old and empty disks with and without an archive, `voters recover` and a replaced voter.
- **Sources:** crashes, freezes, a stalled stream, a lost slot, restores, and failovers to lagging and synchronous standbys.
- **Work:** huge commits, backfills, purges, table rewrites, holds, deploys, rollbacks, `verify`, `erase` and folds.

## What it found

[New tenants starved `verify` and a restore](../../bugs/several-sources/bug-new-tenants-starved-verify-and-a-restore.md). A deploy still waits while moves overlap without a break.

Each other breach was read by hand. These were the judge's or the rig's fault, which was then mended:

| Seen | Why it is allowed |
| --- | --- |
| A held tablet got its old checkpoint again, though others had later ones | That is how a timed grant ends in a hold |
| A write checkpoint fell from 2⁶³ − 1 | The device's revocation had been undone |
| A chosen number of 1 was answered, and carried only later | The protocol allows that while the source is away |
| Tablets downloaded everything, when the disks were lost 4 s after a reboot of both sides | The new leader waits 10 s before it writes the archive, so it lagged by more than the usual second or two |
| Nodes of 0.4.1 stopped serving in mid-upgrade | Most voters had been upgraded, and one of them led |
| A connection seemed behind another | The judge took the newest of several states that look alike |

## Not covered

- **Time and memory.** The machine had about five times more work than cores. So nothing here shows that a bulk job or one shard's trouble spares the other tablets, or that a node keeps within its budget.
- **Slow, full or damaged disks,** power loss and clock jumps.
- **Several sources with** `unordered`, a tenant that loses its home, a row that changes tenant, a restore of both sides, revoked devices, or mixed kinds of database.
- **An upgrade followed by a second source,** and balancers.
- **Erased values on disk.** `erase` ran as a fault, and its effect was not inspected.
