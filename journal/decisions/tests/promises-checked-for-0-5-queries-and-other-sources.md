# The promises of 0.5, checked on the new queries and the other sources

A tester who wrote none of the code listed what the brief and the manual promise of the new queries, MySQL, MongoDB and a directory beside shards. Tablets were then recorded while nodes, disks and sources failed
under writes, and each checkpoint was compared with the source. It found four bugs, all in features that are new in this release, and all fixed.

## The check

The recorder and its judge are in Python, share no code with the project, and are not in this repository.

- **The cluster** has three voters and a read replica. In 13 runs its source is the directory of two Postgres shards, and in 9 of those tenants keep moving.
- **The config** has about 60 queries on 33 tables of 15,000 rows. Ranks and totals stand beside parents, shares, trees, windows, timed grants, denials and a rival query. Deploys edit them at random.
- **The load** is 9 to 15 transactions a second, some of 1,500 rows, and now and then one of 110,000 (20,000 on MongoDB).
- **10 to 14 tablets** stay, roam, hang up, read slowly or load snapshots, over HTTP and WebSocket. They follow the stock core's rules, and are no stock SDK.
- **The judge** replays the commits, checks its replay against the source, and works out each user's rows by hand. It caught all of nine bugs that were planted for the new checks.

| Source | Runs, of up to 70 s | Faults and events, besides kills, pauses, cuts and drains of nodes |
| --- | --- | --- |
| Postgres | 9 | Deploys, rollbacks, migrations, holds, huge commits, `erase`, repairs, folds, a lost slot, crashes, old and lost disks, the archive, partitions |
| MySQL | 16 | Most of those, a purged binlog, cascades, minimal rows, XA, failovers that lose commits and that do not, restores of it and of both sides, no record, damage, a lost majority, revoked devices |
| MongoDB | 10 | Most of the first row, elections, a rolled-over oplog, `$out`, with and without post-images, restores of it and of both sides, damage, revoked devices |
| Their shards | 13 of those | Crashes, freezes, lost slots, migrations, moves |

That is about 39,000 checkpoints. A run draws from its list of faults, and on a busy machine it often reached only four to eight of them, so many pairs were met once or not at all.
Apart from these, 1,112 random queries of grants, denials and groupings, on 8 seeds, were compared with Postgres's and MySQL's own answers after random writes and kills of the leader. So were about 100 migrations
and 40 odd types, under ranks, totals and ids of keys.

## The promises

| Promise | Judged |
| --- | --- |
| `exact_rows`, `prefix`, `access`, `checksums`, `stable_checksums`, `protocol` | At every checkpoint and snapshot |
| `forward`, `saved`, `delivered`, `write_checkpoints`, `no_repeats` | At every connection, pause in the writes and end of a run |
| The last N and the totals are the source's, at the checkpoint of their rows. Ties go by the key, and NULL sorts as in the source. | At every checkpoint, on all three |
| A denial at ingest hides just what SQL does, with NULLs, groups of users, times, and around 32 deniers | The same |
| A subscription fails alone, only while it is over the limit, and its rows leave | The same, for the limit on buckets |
| A table with no `id` has ids of its key | The same on Postgres and MySQL, and through changes of the key |
| Whole commits of each shard, and of each tenant that moves. No row overtakes a revocation. A write checkpoint covers the shards. | At every checkpoint of a tablet that syncs the directory's clock |
| A migration that makes an order or a sum inexact holds its readers, and says why | By hand, on Postgres and MySQL |
| `erase` leaves no group's name, order, hidden row, extreme or denier, on nodes or in the archive | Once on Postgres, by searching the files |
| Lost commits stay on tablets until `adopt`. Timed grants end within 10 s. `verify` passes at the end. | In each run that had the occasion |

## What was found

| Bug | Found by |
| --- | --- |
| [With several sources, totals stayed with a parent's former readers](../../bugs/several-sources/bug-totals-stayed-with-a-parents-former-readers.md). It gave users rows that were not theirs. | The first two runs with shards |
| [On MongoDB, equal numbers of different types were counted apart](../../bugs/queries/bug-one-group-was-written-in-two-ways.md) | Odd types |
| [A column that lost its scale left sums in the old form](../../bugs/queries/bug-one-group-was-written-in-two-ways.md#a-column-that-loses-its-scale) | Migrations |
| [A query that `validate` passed stopped the leader at each start](../../bugs/queries/bug-a-split-query-was-stored-as-unjoined.md) | Random queries, on three seeds of the first six |

None of the four needed a fault. Nine other runs had breaches, and each was read. None had a wrong row of the product's making.

| Breach | Reading |
| --- | --- |
| A checkpoint below one that was only announced, or older than others had | A held tablet got its last checkpoint again, without an ended grant, as the protocol's page says. |
| Published commits were gone | After `adopt`, or a restore of both sides |
| A number was answered and not yet carried, or fell from 2⁶³ − 1 | While the source was away, or after a revocation was undone |
| A timed grant lasted 10.6 and 11.3 s | One tablet was cut off in a hold, which is a known issue. The other was still downloading. |
| A huge commit took 65 and 85 s | Six queries with denials read its table, on a machine with five times more work than cores. The cost is linear: such a row takes 16 to 23 µs of CPU to insert, and a plain one 4 to 5. |
| Too many rows | The rig's filler matched a query. |

The judge now allows the first four, and no longer expects a number unasked during a huge commit.

After the four fixes, nine more runs on new seeds had 9,842 checkpoints and no breach. One was at first reported for serving an earlier config. The judge had stopped at the first config that gave the same rows,
and found nothing once it tried the newer one first.

## What was not covered

- Stock SDKs, more than 15,000 rows for long, and any load near the rated one.
- Power loss, full disks, wrong clocks, rival clusters, and an upgrade from 0.4.1 under these queries.
- MySQL 8.0 and 9, MongoDB 8, MySQL as a shard, a failover or restore of a shard, and a restore of a directory.
- Random queries on MongoDB, and the limits on lookups and their results. `explain` and the dry run were only tried once.
- `verify` still does not check which buckets a row of totals is in, so it would miss a bug like the first.
- One MySQL did not start again after the rig had killed it, and its log was lost. That run was judged only up to then.
