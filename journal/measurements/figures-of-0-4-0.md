# Figures of 0.4.0

This was the manual's page of figures until 0.5.0. They are of 0.4.0, or of builds between it and 0.3.0. [Performance](../../docs/performance.md) has today's.

Unless it says otherwise, a figure is the median of three runs with their range in brackets, builds that are compared took turns, and no run found a wrong answer.
Single machines are 32-core AMD EPYC virtual machines with an uncapped disk and Postgres 15. A *quiet* one ran nothing but benchmarks, though its host has other tenants. On a *busy* one,
trust CPU times and counts more than waits.

## A fleet

Tablets return within 60 s, a night behind, to 2 million buckets under 25,000 changes/s, by the [sharded commands](../../docs/benchmark.md#a-fleet-on-many-machines).
Every run is listed. 0.3.0 ran first, and the same nodes were then upgraded, so the two did not take turns. [The journal](the-fleet-of-0-4-0.md) names the build.

| | |
| --- | --- |
| Nodes | Two-core virtual machines, with disks capped at 3,000 IOPS and 125 MiB/s. Their speeds differ by up to two times. Three are voters. |
| Network | Tunnelled, which takes 0.55 cores of a busy node. Its host takes about 0.1 more. |
| Wire | TLS 1.3, ES256 tokens, BSON and gzip. Keys are random UUIDs. Tablets go to any node at random. |
| Tablets | Simulated, 12,500 to a two-core machine. 1% are fresh, and 5% are from before a fold, though only a little further behind than the rest. Past 300,000, a technician has two. |
| Source | Postgres 15 on eight cores |
| Cold | Each read replica's page cache is dropped two seconds before the wave |
| Checks | Every checksum, and the rows of one tablet in 40 against Postgres |

| Run | Wave p99, s | Commit to tablet p99, s | Target |
| --- | --- | --- | --- |
| 300,000 tablets on 20 nodes | **0.42; 0.42; 0.33** | 0.31; 0.32; 0.25 | 2 and 0.5: met |
| The same on 0.3.0 | 0.54; 0.45; 0.42 | 0.33; 0.34; 0.30 | |
| The leader is killed at 45 s. One retry wait is not counted. | 7.6; 0.90; 0.58 | 3.1; 0.83; 0.86 | 2 and 1.5: **missed** in the first run, when one simulator of 24 ran 5 s late |
| The balancer probes `/probes/room` | 1.03 | 0.45 | |
| 500,000 tablets on 34 nodes in three zones | 0.57; 0.53; 0.67 | 0.37; 0.36; 0.39 | 2 and 0.5: met |
| 300,000 on 20 nodes within 30 s, which is past capacity | 7.7; 12.9; 13.2 | 1.5; 1.7; 2.9 | |
| The same on 0.3.0 | 13.7; 13.0; 10.5 | 1.5; 1.5; 1.6 | |

The median wait is 0.1 s within capacity, and no tablet was refused. About 6% are referred to another node, most of them by the leader. At the wave's end a replica's process takes
0.8 cores and 520 to 630 MB.

**The margin depends on the machines.** These twenty finish 7,900 to 8,900 tablets a second on either release, and the wave brings 5,000. On a slower set, 0.2.0 finished 4,600, and its p99 was 9 s.

**When one zone of three is killed at 45 s,** nothing collapses, and every tablet is served in the end. These are single runs on the 34 nodes, with a balancer that probes readiness and no added delay between zones.
They include the client's 5 s retry wait.

| Tablets | For each node | Wave p99, s | A tablet that lost its node is back, p99, s | Commit to tablet p99, s |
| --- | --- | --- | --- | --- |
| 75,000 | 2,200 | 0.45 | 6.2 | 0.26 |
| 150,000 | 4,400 | 1.7 | 8.7 | 1.1 |
| 350,000 | 10,300 | 7.5 | 18 | 1.6 |
| 500,000 | 14,700 | 69 | 87 | 6.8 |

So the wave's p99 stays within 2 s of the retry wait with about 1.5 times the nodes, by interpolation. The tablets that were connected to the zone all retry at one instant, and for them it takes about five times.
The 23 nodes that are left can hold only 425,500 tablets, since each may open 20,000 files. So in the last row the rest were refused until the zone came back, 45 s later.

## Sizing

The rules come from the fleets of this release and earlier ones.

| Resource | Rule | At the Fieldline load |
| --- | --- | --- |
| Cores | A four-core node takes about 950 returning tablets a second, and a two-core node 250 with half a core to spare, while others are connected. Leave room for [a lost zone](#a-fleet). | 20 nodes with two cores |
| Nodes | One for each 17,000 tablets where a process may open 20,000 files, and a spare | 18, or fewer with a higher limit |
| Voters | Three. Two cores ingest about 78,000 changes/s beside 17 replicas, so give them four if bursts are higher. | 0.6 cores on the leader |
| Memory | 8 kB a tablet, 100 bytes for each of its buckets, 124 bytes for each bucket that any of them follows, and [the caches](../../docs/memory.md). The store need not fit in the page cache. | 440 to 520 MB on a replica with 17,000 tablets |
| Voters' memory | Past 8 million rows, 60 to 90 bytes a row more, for the row index. It gets [a part of the budget](../../docs/memory.md). Without it, a new leader starts about 8 s behind. | 2.2 to 2.8 GB in use, of 8 |
| Disk space | About 0.6 times the live rows, and the log. Voters add 66 bytes a row. History is kept for an hour at least, so allow more if an hour's changes are many times the rows. | 3.7 GB on a replica, for 4.5 GB of rows, after 120 million changes in under two hours |
| Disk speed | Up to eight reads for each returning tablet, or [one for each changed bucket](../../docs/storage.md#where-readers-do-not-cluster) where readers do not cluster. About three bytes written for each byte changed. | 650 reads a second for 300 tablets |

## On one machine

### One node's share of the wave

[`bucketsync-fleet share --only wave,herd --seconds 6`](../../docs/benchmark.md#one-nodes-share-of-the-wave) gives a cold two-core replica 15,000 tablets over TLS, under 25,000 changes/s. The machine was quiet.
[The journal](release-0-4-against-three-others.md#against-030) has every run.

| | 0.3.0 | 0.4.0 | Floor | Target |
| --- | --- | --- | --- | --- |
| Wave p99, ms | 68 (65–68) | **60** (45–60) | | 2,000: met |
| Commit to tablet p99 in it, ms | 109 (96–122) | 110 (107–114) | | 500: met |
| The same with all connected | 84 (82–85) | 104 (98–106) | | |
| Cores at the wave's end | 0.88 (0.86–0.90) | 0.72 (0.70–0.72) | 0.21 | |
| Memory in the wave, MB | 430 (417–437) | 488 (485–490) | | 450: **missed** |
| Cold tablets finished a second, when all return within 5 s | 1,193 (1,186–1,273) | 1,471 (1,317–1,501) | 3,700 | 1.7 times 0.3.0's: **missed**, at 1.23 |
| By eight cores, with `--cores 8 --voters 1 --only herd` | 4,555 (4,275–4,648) | 4,443 (4,379–4,578) | | 3.5 times two cores': **missed**, at 3.0 |
| A live update, µs | 47 (41–48) | 34 (32–37) | 8.6 | 18: **missed** |
| A change on a replica, µs | 5.6 (5.3–5.7) | 2.9 (2.8–4.5) | 1.1 | 3: **missed** in one run. Runs this short can leave out large merges. |
| A change on the leader, µs | 27 (16–28) | 15.0 (13.7–15.8) | | 12: **missed** |

[Profile-guided optimisation](../decisions/load/profile-guided-builds.md#on-a-quiet-machine) is not in these. It takes 8 to 16% off the leader's CPU and 13 to 18% off a first copy, and finishes no more tablets.

### Past capacity

```sh
bucketsync-fleet bench --launch 1 --tablets 6000 --only overload --away-nights 1    # with the node on two cores of a quiet machine
```

| Arrivals a second | Finished a second | Wave p99, s | Commit to tablet p99, s |
| --- | --- | --- | --- |
| 630 | 626 (543–690) | 0.04 (0.04–0.04) | 0.12 (0.12–0.12) |
| 1,250 | 1,269 (1,094–1,378) | 0.07 (0.05–0.08) | 0.12 (0.12–0.12) |
| 2,500 | 1,568 (1,442–1,696) | 1.8 (1.4–1.9) | 1.3 (1.3–1.4) |
| 6,300 | 1,984 (1,433–2,047) | 2.6 (2.4–3.7) | 0.6 (0.6–1.3) |
| 12,500 | 1,953 (1,902–2,235) | 3.1 (2.8–3.3) | 1.0 (0.7–1.2) |
| Target | No fall of over a tenth: met | | 2: met |

No tablet was refused. The rate rises past capacity because handshakes are done first, and because fewer tablets are connected meanwhile.
A whole fleet was last swept [on 0.2.0](figures-of-earlier-releases.md#past-capacity-before-04), where commits missed their target if the leader had a slow machine.

### Compaction

| What | Figure | Target |
| --- | --- | --- |
| Commit to tablet p99 while 10 million ops are compacted, over that before, by `share --only compaction` on a quiet machine | 1.03 to 1.04. For 0.3.0, 1.37 to 3.04. | 1.25: met |
| Compacting 20 million ops on one thread, in memory, in one run of `bucketsync-drill hot-bucket` on a busy machine | 3.1 million ops/s, in 147 MB | 2 million, in 256 MB: met |
| 5,000 tablets page through those ops during 71 compactions, in that run | No mismatch or restarted download | None: met |

### Hard loads

`scripts/every-load OLD NEW` plays every shape and [scenario](../../docs/benchmark.md#your-own-schema), eight at once on four cores each of a quiet machine. These are geometric means of two pairs of runs, since the host held back 0.3.0 in the third.
[The journal](every-load-against-0-3.md#on-a-quiet-machine) has each load.

| 0.4.0 over 0.3.0 | CPU | p99 |
| --- | --- | --- |
| 17 shapes: ingest | 0.99 | |
| A cold wave | 1.01 | 1.15, and the same for its commits |
| 22 scenarios: a first sync | 0.75 | 0.75 |
| A commit | 0.80 | |
| A cold return | 0.68 | 0.56 |

The target that none is worse is **missed**: three figures of 261 were worse in every run, by 6 to 25%. When 4,000 tablets with 240 shared buckets each get ten commits a second from two cores, the longest wait is 2.0 s (1.9–2.3), against 10.5 (9.8–12.1).

Fieldline itself may take at most 5% more CPU than with 0.3.0, which is met. These are six pairs, each run side by side, of
`bucketsync-fleet bench --launch N --only ingest,wave --backlog 1000000 --away-nights 1 --wave-seconds 4 --steady-seconds 2`.

| CPU, over 0.3.0's | One node | Three voters |
| --- | --- | --- |
| Ingest | 1.01 (0.93–1.08) | 0.89 (0.86–0.96) |
| The wave | 0.90 (0.86–0.95) | 0.94 (0.88–1.00) |

### Copies and large commits

```sh
cargo bench -p bucketsync --bench scale -- commit 1000000 4
cargo bench -p bucketsync --bench scale -- copies 5000000 16
cargo run --release -p bucketsync-row-index --example hot_rows -- 10000000
```

These are of a build after 0.3.0: one node on 4 or 16 cores of a quiet 32-core AMD EPYC, with Postgres 15 and rows of 300 bytes. After the first copy,
the source takes 25,000 changes a second. Memory is plentiful, unless a row says otherwise.

| What | Figure | Target |
| --- | --- | --- |
| Other tablets' longest wait during a deploy; during `verify` | 0.09 s (0.09–0.11); 0.07 s (0.06–0.07) | 1 s: met |
| Their wait beside an insert of a million rows; beside an update, as [the journal](../decisions/ingest/reading-ahead-of-a-commit.md#measured) ran them | 2.0 s (1.6–2.5); 2.4 s (1.8–2.6) | 2 s: **missed** |
| The same with cold rows in 256 MB, by `bucketsync-fleet grown --rows 6000000 --only commit` | 7.7 s (7.5–8.6); 7.1 s (4.5–10.8) | 2 s: **missed** |
| First copy of 3 million rows | 810,000 rows/s (790,000–810,000) | A million: **missed** |
| Bytes written until it is served, over those kept, without the log | 1.53 (1.43–1.78) | 2: met |
| Repair of 5 million rows after a lost slot | 5.8 s (5.7–6.4) | 2 s: **missed** |
| Reads for 1,000 changes on a new leader, whose row index is ten times its cache, with a twentieth of the rows busy; after a restart | 24; 54, in one run | 120, which is 25,000 changes/s at 3,000 IOPS: met |

### The grown load

[`bucketsync-fleet grown --rows N`](../../docs/benchmark.md#the-grown-load), **once at each size**, on a quiet 32-core AMD EPYC virtual machine with an uncapped disk. The runs were
cut off by a time limit, and the largest had no disk left for a replica, so a dash was not measured. Nor were a deploy, a repair or the wave in these budgets.

| Millions of rows | 10 | 40 | 150 | A billion, extrapolated | Target |
| --- | --- | --- | --- | --- | --- |
| Budget; peak memory in the first copy, MB | 256; 262 | 915; 523 | 3,433; 1,953 | 23,000; 13,000 | Within the budget: **missed** in the smallest |
| First copy, rows/s | 421,000 | 583,000 | 541,000 | 30 minutes | A million: **missed** |
| Bytes written, over those kept | 2.75 | 2.53 | 3.12 | | 2: **missed** |
| Served after `kill -9`, cold, s | 2.1 | 2.4 | 2.2 | 2 to 4 | 10 |
| Longest wait at 25,000 changes/s, after the copy; after that restart, s | 0.06; 0.05 | 0.05; 0.04 | 0.09; 0.05 | The same | |
| Disk reads a second meanwhile, with those of merges and the scrub | 6,900; 6,900 | 2,900; 3,600 | 1,800; 6,000 | The same | 3,000: **missed** after a restart, and in the smallest |
| A new replica serves; is filled, under those writes, s | 0.45; 13 | 1.1; 57 | – | 23, if that rise is all due to size; 1,400 | 15 |
| A replica that missed 3 million changes serves again, from the log, s | 3.4 | 3.1 | – | The same | No copy |
| Longest wait during `verify`, s; its rows/s | 0.08; 118,000 | – | 0.47; 280,000 | An hour in all | 1 s |

![Each figure against the number of rows](../images/grown.svg)

With 10 million rows and a budget of 16 GB, the first copy ran at 703,000 rows/s and wrote 1.88 times what it kept. A repair ran at 1.54 million rows/s, and a fresh tablet
was served 0.02 s into it. [The journal](the-grown-load.md) says what stops each missed figure.

**A default cloud volume is too slow for large jobs** once the row index has outgrown memory. These are single runs on eight cores, with one disk of 3,000 IOPS and 125 MiB/s that Postgres shared.

| Millions of rows | 10 | 40 | Target |
| --- | --- | --- | --- |
| First copy, rows/s | 148,000 | 164,000 | |
| Served after `kill -9`, s | 5.7 | 6.0 | 10: met |
| Longest wait at 25,000 changes/s, after the copy; after that restart, s | 0.7; 0.8 | 0.5; 6.4 | |
| Longest wait during `verify`; during a deploy, s | 11; 106 | 10; 39 | 1: **missed** |
| Beside an insert; an update of a million cold rows, s | 36; 27 | 113; 120 | 2: **missed** |
| After a lost slot, a tablet is served in, s; the repair's rows/s | 0.2; 26,000 | 1.3; 87,000 | At once: met |
| A new replica on that disk serves; others' longest wait, s | 7.1; 32 | – | 15: met |

### MySQL and MongoDB

One node and its source share a quiet 32-core AMD EPYC. The source has 200,000 rows of about 300 bytes, in 1,000 buckets. The copy is timed
from the start of the process to a tablet's first checkpoint. The node is then paused while 100,000 changes are written, in transactions of 1 to 10
rows, and timed from waking until a tablet has the last. Each figure is the median and range of three runs.

| Source | First copy, rows/s | Backlog, changes/s | Changes for each CPU second of the node |
| --- | --- | --- | --- |
| MySQL 8.4 | 276,000 (241,000–278,000) | 349,000 (307,000–358,000), in only 0.3 s | 74,000 |
| MongoDB 7.0, with post-images | 150,000 (149,985–150,504) | 25,300 (24,800–26,800) | 68,000 |
| MongoDB 7.0, without | 163,000 (162,000–195,000) | 31,400 (28,400–32,700) | 66,000 |

MongoDB serves a change stream on one core, which is the limit. A Python reader that only counts raw batches of the same backlog, with post-images,
drains 24,200 changes a second (22,600–25,400). MongoDB's copies were timed with a slower start, which waited about 0.7 s for the record.

## Failures

These ran on a busy machine, over emulated links. [A fleet](#a-fleet) has the loss of a leader or a zone under load.

### A leader that is far away

```sh
BUCKETSYNC=BUILD [SECURE=1] cargo test -p bucketsync --test operating time_to_commit -- --ignored --nocapture
```

The voters and an idle Postgres are all 80 ms apart. Each cell is the range over [15 leaders](../decisions/cluster/a-takeover-in-ten-round-trips.md#result), from the signal until a tablet on another node has a later commit.

| The leader is | Seconds | With TLS and SCRAM | Target: 2 |
| --- | --- | --- | --- |
| Killed | 1.44 to 1.82 | 1.75 to 2.58 | Met, but **missed** by four of the 15 with TLS |
| Frozen, as in a loss of power | 2.45 to 2.74 | 2.73 to 3.10 | **Missed** |

### Restoring from the archive

```sh
ARCHIVE_TABLETS=48000 cargo test -p bucketsync --test fleet time_to_serve -- --ignored --nocapture
ARCHIVE_TABLETS=12000 cargo test -p bucketsync --test fleet archive -- --nocapture    # for the downloads
```

Three voters lose their disks under 1,000 changes a second, stay down for 5 s, and [restore](../../docs/archive.md#restore) on demand from MinIO. They share one link to it of 10 MB/s, on which each request takes 20 ms.
[These runs](../decisions/archive/time-to-serve-after-a-restore.md#what-did-help) are of a debug build.

| Fieldline for | A node's data, MB | Until ready, s | Until ten fresh tablets are served, s | Fetched by then, MB |
| --- | --- | --- | --- | --- |
| 3,000 tablets | 33 | 4 | 8.2 (8.2–8.4) | 69 to 73 |
| 12,000 | 130 to 160 | 9 to 10 | 14.1 (13.6–15.7) | 109 to 133 |
| 48,000 | 520 to 630 | 22 to 23 | 31.9 (28.2–33.9) | 256 to 310 |

The target of five minutes at any size is **missed**: the time grows with the data, and nothing larger has been run.

With the archive 0.9 s behind, 12,000 tablets then download 398 MB (397–458), uncompressed. They download 93 MB after a mere restart, and 2,620 MB from nothing. About 300 MB is one region's
bucket, which had changed, and which a quarter of them read.

## On the device

These time [the stock SDK](../../docs/benchmark.md#the-stock-sdks-own-time), `@powersync/node` 1.1.1 in Node.js 20, without TLS, on a busy machine. The peer is [PowerSync Service](#against-powersync-service) on MongoDB,
which was not compacted before a catch-up.

### Over mobile links

`npm run benchmark:links -w testing/sdk`. Each cell gives ours, and then the peer's. They are medians of five runs, except that 10,000 rows ran three times at 2 Mbit/s and once at 400 kbit/s.

| Seconds | | 20 Mbit/s, 40 ms | 2 Mbit/s, 150 ms, 1% loss | 400 kbit/s, 400 ms | kB on the last |
| --- | --- | --- | --- | --- | --- |
| First sync, 420 rows | HTTP | 0.45; 0.84 | 1.04; 1.12 | 2.16; 2.50 | 56; 71 |
| | WebSocket | 0.62; 0.91 | 1.54; 1.69 | 3.57; 4.08 | 59; 82 |
| First sync, 10,000 rows | HTTP | 1.08; 1.31 | 5.60; 6.82 | 26.82; 32.55 | 1,217; 1,502 |
| | WebSocket | 1.05; 1.56 | 5.74; 8.15 | 27.36; 38.71 | 1,221; 1,751 |
| A night's catch-up | HTTP | 0.39; 0.92 | 0.84; 1.59 | 1.90; 5.44 | 37; 215 |
| | WebSocket | 0.69; 0.86 | 1.46; 2.42 | 3.43; 7.57 | 40; 301 |
| Reconnect | HTTP | 0.13; 0.19 | 0.36; 0.42 | 0.98; 1.02 | 2.5; 2.7 |
| | WebSocket | 0.17; 0.24 | 0.52; 0.58 | 1.39; 1.43 | 2.6; 2.8 |

The target is twice the peer's speed. A first sync **misses** it, since [the rows alone](../decisions/serving/bytes-on-a-mobile-link.md) are 60% of the peer's bytes. A catch-up meets it on the slowest link and over HTTP on the fastest,
and **misses** it elsewhere. A reconnect need only be no slower, which is met.

### Over loopback

`CLIENTS='node 1.1.1 over' npm run benchmark -w testing/sdk`

| Seconds | HTTP | The peer's | WebSocket | The peer's |
| --- | --- | --- | --- | --- |
| First sync of 200,000 rows | 6.9 (4.7–8.7) | 37 (37–55) | 4.1 (4.1–8.8) | 27 (26–50) |
| The same from a [snapshot](../../docs/snapshots.md) | 1.2 (1.0–1.7) | | 1.0 (0.9–1.1) | |
| Catch-up, after a quarter of them each changed five times | 7.0 (4.9–7.1) | 44 (32–52) | 5.2 (4.0–6.2) | 28 (21–37) |
| First sync of 1,000 buckets of 5 rows | 1.8 (1.4–1.9) | 2.3 (1.7–2.6) | 2.3 (2.2–2.5) | 3.0 (2.5–3.4) |

### Snapshots

`BENCHMARK=snapshots npm run benchmark -w testing/sdk`, with a shared bucket of 500,000 rows, over loopback. No request was refused.

| Request | Seconds | Node's CPU, s | MB written | MB sent to each |
| --- | --- | --- | --- | --- |
| A plain sync, only downloaded | 2.2 | 0.17 | 0 | 54 |
| By the package | 3.2 | 0.86 | 212 | 53 |
| For the next user, who has other small buckets | 2.4 | 0.15 | 0 | 53 |
| Twenty at once, only downloaded | 1.6 | 2.4 | 212 | 53 |
| As a finished file | 1.6 | 1.6 | 340 | 127 |
| For the next user with the same buckets | 0.12 | 0.15 | 0 | 127 |
| Twenty at once | 3.2 | 5.0 | 340 | 127 |

### Parents and shares

`BENCHMARK=joins npm run benchmark -w testing/sdk` grants the same rows [in several ways](../../docs/sync-config.md#parents-and-shares), on three voters, whose CPU is added up.
Set `BUCKETSYNC_BIN` to a release build. This is [one run](../decisions/queries/joins-at-ingest.md#on-a-quiet-machine), on a quiet machine. A first sync is the median of five, and a reconnect the mean of 1,000.

| | The crew is a column of the row | Through parents | Shared one by one | Target |
| --- | --- | --- | --- | --- |
| The first sync of 6,000 rows, each with its own parent, ms | 152 (137–221) | 158 (147–194) | 246 (226–268) | |
| The same, as a multiple of the column's | | 1.04 | 1.62 | 1.5, and 2 for shares: met |
| A user with 150,000 rows and 100,000 parents: buckets | 10 | 10 | 65 | |
| Their up-to-date reconnect, CPU ms | 2.5 | 3.9 | 6.6 | 50: met |
| The same, uncompressed kB | 1.6 | 1.6 | 10.0 | 20: met |
| Starting, and the first copy of their rows, CPU s | 2.8 | 8.6 | 14.1 | |
| An edit of every row, CPU s | 2.3 | 8.8 | 12.3 | |
| Every row goes to another crew or user, CPU s | 6.0 | 10.8 | 18.4 | |

| The same first sync, in three runs, through | As a multiple of the column's | Target |
| --- | --- | --- |
| Shares of their parents, or parents that list their users in an array | 1.3 to 1.8 | 2: met |
| Two parents that are not found by their keys | 0.9 to 1.2 | 1.5: met |
| Shares that end within 90 days, on a busy machine | 1.3 to 1.7 | 2: met |
| Parents that do, likewise | 1.0 to 1.5 | 1.5: met |
| Parents that end on each of the next 48 hours, likewise | 0.6 to 1.4 | 1.5: met |

| [Other costs](what-joins-still-cost.md), on one node of a busy machine | Figure | Target |
| --- | --- | --- |
| 150,000 rows under [100,000 parents that end](../bugs/holds/bug-a-long-outage-took-lasting-grants.md#what-it-costs): first copy; an edit of every row; every end is moved, CPU s | 6.1 (5.8–6.3); 3.8 (3.6–4.6); 10.4 (8.9–10.5) | |
| A million rows leave a window at midnight; are deleted, CPU s, in six runs of `cargo bench -p bucketsync --bench scale -- midnight 1000000 8` | 8.2 (7.6–9.1); 9.1 (8.1–9.8) | |
| Other tablets' wait meanwhile, s | 6.5 (3.1–13.4); 7.3 (4.6–9.3) | |
| The scenario `large-lookup` at `--scales 1`: first copy, CPU s | 0.84 (0.81–1.05) | 0.3.0's 0.39: **missed** |
| `turnover`: ops sent for a commit; their uncompressed kB | 954 (929–966); 232 (226–235) | 0.3.0's 330 and 204: **missed** |

Both scenarios give users so few parents that joining gains nothing. `join_at_ingest: false` gives them the plan of 0.3.0.

## Against PowerSync Service

PowerSync Service 1.32.4 ran as one process on Node.js 24, with telemetry off, on the storage that had done best at each job. Its storage's CPU and memory count as its own.
[One simulator](../../docs/benchmark.md#measuring-another-server) played against both, without TLS. Each server had the same four cores to itself, but **the rest of the machine was busy,** at load averages of 18 to 98, and the source and the tablets ran there.

| What | PowerSync Service | Its storage | bucketsync | Times | Target |
| --- | --- | --- | --- | --- | --- |
| A wave of 600 tablets, p99 in ms | 12,500 (8,590–19,900) | MongoDB | 7.97 (5.44–18.9) | | |
| Its CPU seconds | 39.5 (38.9–40.5) | MongoDB | 1.44 (1.19–1.47) | 27 | |
| Rows sent per CPU second in it | 14,400 (14,000–14,600) | MongoDB | 103,000 (100,000–124,000) | 7.1 | 30: **missed** |
| Commit to tablet p99, 200 tablets at 100 changes/s, ms | 598 (504–2,620) | MongoDB | 10.8 (10.4–29.6) | | |
| Ingest of 300,000 changes, changes/s | 5,220 (4,860–6,590) | Postgres | 163,000 (137,000–208,000) | 31 | 20: met |
| The same, per CPU second | 5,040 (4,230–5,080) | Postgres | 116,000 (103,000–117,000) | 23 | |
| First copy of 228,000 rows, rows/s | 7,720 (7,310–12,100) | Postgres | 169,000 (162,000–224,000) | 22 | 50: **missed** |
| Reconnects per CPU second | 98.6 (90.3–108) | Postgres | 2,670 (2,580–2,860) | 27 | 30: **missed** |
| Memory for an idle tablet, kB | 164 (151–165) | Postgres | 10.3 (9.21–10.5) | 16 | Under 12: met |

The peer's one process is saturated by the wave, so that wait says little more. It scales by adding processes, which was not run. It sends every version of a row, 3.8 times as many rows as bucketsync does
to the same tablets. [The journal](release-0-4-against-three-others.md#against-powersync-service) has the commands, its settings and every run.

## Against classic compaction

Commit d289c82 is this system with the classic scheme: a MOVE for each superseded op, and a CLEAR for a dead prefix. It has no TLS. These compare whole versions, on a quiet machine, with the two loads side by side.

```sh
bucketsync-fleet bench --bucketsync BUILD --no-tls --launch 1 --tablets 15000 --only wave --away-nights 1 --cold --wave-seconds 30 --steady-seconds 3
bucketsync-fleet bench --bucketsync BUILD --no-tls --launch 3 --rate 2500 --backlog 2000000 --only ingest,wave
```

| | d289c82 | 0.4.0 | Target |
| --- | --- | --- | --- |
| **15,000 tablets, one cold node on two cores** | | | |
| Wave p99, ms | 451 (393–1,090) | **25** (24–35) | |
| Commit to tablet p99 in it, ms | 46 (42–90) | 109 (106–123) | |
| **3,000 tablets, three warm voters** | | | |
| Wave p50; p99, ms | 9.1 (7.6–9.9); 27 (27–27) | 13.5 (13.3–16.1); 24 (24–28) | |
| Download amplification: fresh; a night behind; six nights | 4.77; 1.70; 3.34 | 1.07; 1.06; 1.08 | 1.3: met |
| The wave on the wire, MB | 397 | 256 | |
| The nodes' memory in it, MB | 2,780 | 841 | |
| Ingest, 1,000 changes/s | 133 (83–137) | 160 (144–175), near the writer's limit | No slower: met |
| The nodes' CPU for that backlog, s | 77 (76–122) | 46 (46–58) | |

[The journal](release-0-4-against-three-others.md#against-classic-compaction) has every run.

## Not measured on this release

The journal keeps earlier releases' figures for these.

- [Schema changes](figures-of-earlier-releases.md#schema-changes-before-04), and [other migrations](figures-of-earlier-releases.md#schema-changes)
- [20 million buckets, the store's peak size, and disk reads for a tablet](figures-of-earlier-releases.md#costs-before-04)
- [A transaction of 5 million rows](figures-of-earlier-releases.md#a-hot-bucket-and-a-huge-transaction-before-04), which missed its target for memory
- [Hostile users](figures-of-earlier-releases.md#hard-loads)
