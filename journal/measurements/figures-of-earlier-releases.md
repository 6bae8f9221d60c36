# Figures of earlier releases

This was the manual's page of figures at 5e751ae. Most of it had been measured on ad2855b, whose store 5e751ae replaced, and the page did
not say so. [Performance](../../docs/performance.md) has only current figures. [The page as it stood before 0.4.0](#the-page-before-04) is at the end.

| Sections | Measured on |
| --- | --- |
| On the device; Hard loads; Repairs of a large table; Schema changes | 5e751ae, or a commit on the way to it |
| All others | ad2855b, or a commit on the way to it, without TLS, capped disks or random keys |

A figure is the median of three runs, with their range in brackets, unless it says otherwise. "Now" is the release that was measured.

## A fleet

300,000 tablets, 2.01 million buckets and 25,000 changes/s, with BSON and gzip, by the
[sharded commands](../../docs/benchmark.md#a-fleet-on-many-machines). **Each row is one run.**

- **Machines.** Three voters and 17 read replicas, each a four-core AMD EPYC virtual machine with 16 GB. All 20 take tablets,
  which are on 900 one-core machines. Postgres 15 has eight cores, with `fsync` off. The network is tunnelled, with a
  1 ms round trip when idle, and takes 0.6 to 1.3 cores of each busy node. Each tablet machine kept its tunnels open
  between runs. Processors vary by up to twofold.
- **History.** Tablets that were away missed 436 million changes, a `compact --fold-all`, and then the night of 88 million:
  three days at 2,000 changes/s. All went through Postgres and the real ingest, in about 45 minutes.
  Later runs reuse the same saved tablets, so they are further behind.
- **Checks.** Every checksum, and 3.3 million rows of 8,302 tablets against Postgres.

![The wave's p99 in each run](../images/fleet-waves.svg)

| Wave over 60 s | p50, ms | p99, ms | Fresh; away | Target | Commit to tablet p99, ms: in the wave | With all connected |
| --- | --- | --- | --- | --- | --- | --- |
| Warm | 34 | **311** | 326; 334 | 1 s | 177 | 193 |
| After a restart with cold caches | 48 | **627** | 598; 614 | 3 s | 602 | 185 |
| A replica killed at 45 s | 33 | **317**, or 5,046 with the retry wait | | 3 s | 233 | 155 |
| Over 30 s instead | 75 | **745** | 729; 737 | | 471 | |
| Over 5 minutes instead † | 21 | **129** | 127; 123 | | 197 | 315 |
| Target for commit to tablet | | | | | 1,000 | 250 |

| What | Figure | Target |
| --- | --- | --- |
| Catching up after 100,000 changes/s for 30 s, with all connected | 31 s; 9.0 s with no tablets on the voters † | 5 s: **missed** |
| Ingest of a backlog on three voters, with no tablets | 190,000 changes/s | 100,000 |
| First copy of 22.7 million rows, lookups included, on three voters | 46 s | |
| Rows per server CPU second in the wave, 3 replicas and 17 † | 81,700 and 81,200, at 16,700 and 17,600 tablets each | within 15% |
| Download amplification | 1.07 fresh, 1.06 after a night, 1.08 away; 0.34 after gzip | 1.3 |
| Network in the wave | 18 MB/s from each node, of the 665 MB/s that such a node can send in bulk | |
| Ready after `kill -9` under load, with 2.9 million buckets and lookups | 1.7, 1.8 and 4.9 s for voters; 5.8 s for a replica in the wave | 5 s: **missed** once |
| Ready after `kill -9` of all 20 nodes, with cold caches | 6.0 to 8.2 s | |
| Longest gap between checkpoints when the leader is killed, paused or loses power | 0.8 to 1.9 s; 4.3 s with a source transaction open for 40 s | 2 s |

† From before the present row index and compaction, with tablets on the 17 replicas only and on 253 machines or fewer.

A burst is a million deliveries a second. Their packets fill the nodes' tunnels, in which the log then waits 60 to 120 ms, and
ingest falls to 60,000 to 75,000 changes/s. [The journal](the-fleet-at-full-size.md) has that search. The last row
is from [smaller clusters](../decisions/tests/checking-histories.md).

## On the device

How long a stock SDK takes, with its SQLite on the disk, over loopback. [The benchmark](../../docs/benchmark.md#the-stock-sdks-own-time) is
`npm run benchmark -w testing/sdk`. Every row has been updated once, in random order. The catch-up is of 50,000 rows of
the 200,000, each changed five times. The clients are `@powersync/node` 1.1.1 in Node.js 20, `@powersync/web` 2.4.2 in Chromium and
`powersync` 0.0.6 for Rust. Times are in seconds, and the CPU is the device's, with the benchmark's own polling.

### Against ad2855b

On a 32-core AMD EPYC virtual machine that ran three such benchmarks at once and nothing else. The servers took turns.

| What | Client | ad2855b | 5e751ae | Times | CPU, before and now | Target |
| --- | --- | --- | --- | --- | --- | --- |
| First sync of 200,000 rows | Node, HTTP | 19.8 (19.0–19.9) | 6.05 (5.91–6.30) | 3.3 | 17.5, 6.4 | 3 |
| | Node, WebSocket | 18.0 (17.1–19.2) | 5.29 (5.01–6.22) | 3.4 | 14.1, 5.5 | 3 |
| | Rust | 19.4 (18.3–21.0) | 5.17 (5.07–5.31) | 3.8 | 12.6, 4.7 | 3 |
| First sync of a million | Node, HTTP | 132 (124–136) | 49.3 (49.2–49.6) | 2.7 | | 3: **missed** |
| | Node, WebSocket | 108 (107–116) | 44.1 (43.9–56.8) | 2.4 | | 3: **missed** |
| 200,000 rows from a snapshot | Node, HTTP | | 3.14 (3.10–3.23) | | 3.0 | |
| | Node, WebSocket | | 2.87 (2.67–3.10) | | 2.4 | |
| | Rust | | 1.77 (1.72–2.57) | | 0.5 | |
| Catch-up | Node, HTTP | 12.2 (12.0–12.3) | 3.86 (3.86–4.41) | 3.2 | 18.1, 4.0 | |
| | Node, WebSocket | 8.51 (8.13–8.89) | 3.51 (3.30–3.68) | 2.4 | 6.0, 3.4 | |
| 40 buckets of 10 rows | Node, HTTP | 0.14 (0.12–0.15) | 0.12 (0.10–0.15) | 1.2 | | 1 |
| | Node, WebSocket | 0.10 (0.10–0.12) | 0.09 (0.09–0.10) | 1.1 | | 1 |
| | Rust | 0.07 (0.06–0.08) | 0.06 (0.06–0.09) | 1.2 | | 1 |
| 1,000 buckets of 5 rows | Node, HTTP | 2.41 (2.20–2.47) | 2.26 (2.03–2.30) | 1.1 | 2.3, 2.2 | 1 |
| | Node, WebSocket | 2.22 (2.13–2.50) | 2.08 (2.07–2.30) | 1.1 | 2.1, 1.9 | 1 |
| | Rust | 1.20 (1.20–1.39) | 1.33 (1.30–1.48) | 0.9 | 0.8, 0.8 | 1: **missed** |

With a million rows, even a [long line](../../docs/protocol.md#long-lines) rewrites most pages of the device's indexes. Use a snapshot there.

### Beside PowerSync Service

Version 1.25.0 on MongoDB 7.0, compacted before the first syncs and not before the catch-ups. The servers took turns on the
same kind of machine, **at a load average of 90 to 170**, so only the ratios carry over. A figure with no range is of one run.

| What | Client | PowerSync Service | bucketsync | Times | CPU, theirs and ours | Target |
| --- | --- | --- | --- | --- | --- | --- |
| First sync of 200,000 rows | Node, HTTP | 25.3 (24.4–25.7) | 6.56 (6.11–7.42) | 3.9 | 26.6, 7.6 | 2 |
| | Node, WebSocket | 22.7 (19.7–23.7) | 4.66 (3.72–6.92) | 4.9 | 15.2, 3.8 | 2 |
| | Rust | 23.0 (18.0–40.6) | 4.99 (4.43–5.26) | 4.6 | 12.3, 3.9 | 2 |
| | Web, IndexedDB | 470 | 105 | 4.5 | | 2 |
| | Web, OPFS | 63.9 | 15.4 | 4.1 | | 2 |
| The same from our snapshot | Node, HTTP | | 4.72 (4.49–5.15) | 5.4 | 26.6, 3.1 | 5 |
| | Node, WebSocket, in a later run | | 4.10 (3.72–4.80) | 5.5 | | 5 |
| | Rust | | 3.42 (2.75–3.51) | 6.7 | 12.3, 0.4 | 5 |
| | Web, IndexedDB, in a later run | | 17.5 (15.2–21.1) | 27 | | 5 |
| | Web, OPFS, in a later run | | 11.7 (7.27–12.0) | 5.5 | | 5 |
| First sync of a million | Node, HTTP | 199 | 46.3 | 4.3 | 210, 42 | 2 |
| | Node, WebSocket | 183 | 62.7 | 2.9 | 113, 51 | 2 |
| | Rust | 179 | 47.0 | 3.8 | 113, 40 | 2 |
| The same from our snapshot | Node, HTTP | | 16.0 | 12 | 210, 13 | 5 |
| | Node, WebSocket | | 14.0 | 13 | 113, 4.6 | 5 |
| | Rust | | 13.4 | 13 | 113, 2.5 | 5 |
| Catch-up | Node, HTTP | 36.3 (31.4–48.0) | 4.71 (4.31–6.50) | 7.7 | 31.2, 4.3 | 3 |
| | Node, WebSocket | 26.6 (25.8–27.7) | 4.18 (3.97–6.55) | 6.4 | 21.8, 3.9 | 3 |
| | Rust | 40.7 | 6.04 | 6.7 | 22.8, 4.0 | 3 |
| 40 buckets of 10 rows | Node, HTTP | 0.15 (0.11–0.16) | 0.09 (0.08–0.10) | 1.7 | | 1 |
| 1,000 buckets of 5 rows | Node, HTTP | 2.56 (2.10–2.57) | 1.74 (1.62–1.88) | 1.5 | 1.8, 1.5 | 1 |
| | Rust | 3.77 (2.10–4.74) | 4.15 (2.97–7.47) | 0.9 | 1.6, 1.7 | 1: **missed** |

## Sizing

| Resource | Rule | At the Fieldline load |
| --- | --- | --- |
| Nodes | One for each 17,000 tablets where a process may open 20,000 files, and a spare | 20, at 1.1 cores each in the wave and 0.66 after it |
| Voters | Three. They can take tablets too. If long bursts must be caught up quickly, keep them out of the load balancer. | 1.3 cores on a leader with all its tablets connected |
| Memory | 350 bytes a bucket, 8 kB a tablet, and the caches. Leave room for the store in the page cache. | 1.4 GB on a replica, and up to 2.0 GB on a voter |
| Disk | Twice the live rows, and 0.6 GB of log. Voters add 55 bytes a row. | 5.8 to 6.8 GB for 3.7 GB of rows; 0.9 to 1.3 GB of row index |
| | History is kept for an hour at least, so allow more if an hour's changes are over ten times the rows. | 9.9 GB after 436 million changes in under an hour |
| Disk writes | About three times the bytes changed | 27 MB/s on a replica |

## On one machine

The machine is a 32-core AMD EPYC virtual machine with 125 GB of memory, and Postgres 15, the nodes and the tablets
all run on it, over loopback. Commands are from `target/release`, and the wire is BSON with gzip.

### Against classic compaction

Commit d289c82, the `baseline`, is this system with the classic scheme: a MOVE for each superseded op, and a CLEAR for a dead
prefix. [The journal](baseline.md) says how it was made, and what else differs. Today's simulator
drives both builds, with the same requests. `downloads` is one run, of each build's own drill.

![Download sizes against the baseline](../images/against-baseline.svg)

```sh
bucketsync-drill downloads
bucketsync-fleet bench --launch 3 --rate 2500 --backlog 2000000    # --bucketsync PATH picks the other build
```

| Bytes downloaded, over the least that would do | `baseline` | Now | Target |
| --- | --- | --- | --- |
| Fresh tablet, update-heavy bucket, compacted | 7.94 | 1.00 | 1.05 |
| Fresh tablet, delete-heavy bucket, compacted | 22.6 | 1.01 | 1.05 |
| Fieldline, fresh | 5.06 (5.05–5.13) | 1.07 | 1.3 |
| Fieldline, a night behind | 1.76 (1.73–1.77) | 1.06 | 1.3 |
| Fieldline, six nights behind | 3.56 (3.53–3.57) | 1.08 | |

| Three voters, 3,000 tablets | `baseline` | Now |
| --- | --- | --- |
| Wave p50, ms | 7.7 (7.5–7.9) | 5.7 (5.5–6.2) |
| Wave p99, ms | 17.3 (16.5–18.4) | 11.1 (10.4–11.1) |
| The wave on the wire, MB | 371 (371–375) | 241 |
| Servers' CPU in the wave, s | 20.4 (19.8–21.3) | 20.5 (19.8–22.4) |
| Commit to tablet p99 in the wave, ms | 25.6 (25.6–25.9) | 26.0 (25.9–26.9) |
| Commit to tablet p99 with all connected, ms | 24.4 (24.2–25.7) | 27.0 (25.7–27.0) |
| Ingest, 1,000 changes/s (target 100) | 159 (147–165) | 137 (131–146) |
| Servers' CPU for that backlog, s | 69.1 (65.7–70.1) | 58.6 (57.4–60.3) |

**Ingest is 14% slower than the baseline's.** The likely cause is the pause that makes Postgres send full packets. It gains on a
network and [costs about that much over loopback](odd-shapes.md#after-the-row-index-the-lanes-and-full-packets).

### Against PowerSync Service

One node against PowerSync Service 1.25.0 as one process, run alternately with the same rules, data, tablets and requests.
Each was pinned to four cores with its storage, whose CPU and memory count as the server's. Each row takes the better of its
two storages, MongoDB 7.0 and Postgres 15. Ingest and first copy are of `8f1b322`, and the rest of `1e996a6`. **Builds and tests ran
on the machine, mostly on other cores, at a load average of 9 to 71.** [The journal](against-the-peer.md) has every run.

![One node against PowerSync Service](../images/against-the-peer.svg)

| What | PowerSync Service | Its storage | bucketsync | Times | Target |
| --- | --- | --- | --- | --- | --- |
| Ingest of 300,000 changes, changes/s | 7,120 (6,090–7,310) | Postgres | 202,000 (162,000–208,000) | 28 | 20 |
| Ingest of a million changes, changes/s | 7,480 (6,940–8,220) | Postgres | 246,000 (198,000–252,000) | 33 | 20 |
| First copy of 227,000 rows, rows/s | 12,500 (11,900–12,600) | Postgres | 524,000 (466,000–524,000) | 42 | 50: **missed** |
| First copy of 1.5 million rows, rows/s | 11,300 (11,100–11,800) | Postgres | 872,000 (805,000–882,000) | 77 | 50 |
| Rows sent per CPU second, night's wave of 600 tablets | 16,100 (15,300–17,100) | MongoDB | 233,000 (210,000–233,000) | 14.5 | 30: **missed** |
| Rows sent per CPU second, night's wave of 1,500 tablets | 15,500 (15,100–16,400) | MongoDB | 255,000 (232,000–256,000) | 16.5 | 30: **missed** |
| CPU seconds for the whole wave of 600 | 35.8 (33.6–37.7) | MongoDB | 0.64 (0.64–0.71) | 56 | |
| CPU seconds for the whole wave of 1,500 | 93.4 (88.3–96.0) | MongoDB | 1.65 (1.64–1.81) | 57 | |
| Rows sent per CPU second, buckets with a single reader | 5,260 (4,400–5,600) | MongoDB | 174,000 (123,000–179,000) | 33 | |
| Reconnects per CPU second | 106 (98.8–127) | Postgres | 5,900 (5,650–6,300) | 55 | 30 |
| Memory for an idle tablet, kB | 133 (131–133) | MongoDB | 7.96 (7.16–8.08) | 16.7 | under 12 kB |

- **The small first copy misses** because about 0.2 s of its 0.43 s does not depend on the rows: the process's start, an
  election and a new slot.
- **Rows per CPU second miss** because PowerSync Service sends every version of a row and bucketsync only the last. It sends 3.9
  and 3.4 times as many rows to the same tablets, and each counts in its favour. The whole wave's CPU counts them against
  it. Single readers get the same rows from both.
- **Ingest ran at the writer's pace,** which filled its eight cores. With twelve, the million went in at 235,000 to 264,000
  changes/s, and the node was the limit. Some of the gain is from using more cores: per CPU second it is 24 times for the
  small backlog and 17 for the large.

[Benchmark](../../docs/benchmark.md#measuring-another-server) shows how to point these at a server.

| Rows | `bucketsync-fleet load` | Then `bucketsync-fleet` |
| --- | --- | --- |
| Small ingest and first copy | `--tablets 3000` | `bench --only ingest --backlog 300000` |
| Large ingest and first copy | `--tablets 20000` | `bench --only ingest --backlog 1000000` |
| Wave of 600 | `--tablets 600` | `bench --only wave --night 1000 --away-nights 1 --rate 1 --steady-seconds 1` |
| Wave of 1,500 | `--tablets 1500` | The same with `--wave-seconds 25`, so tablets arrive at the same rate |
| Single reader | `--tablets 3000 --notices 3` | `wave --shard 0/10 --seconds 5 --hold 0`: a fresh tablet from each crew |
| Reconnects and idle memory | `--tablets 3000` | `bench --only idle,reconnect` |

### Compaction at full size

The drills drive the store and the stream code, with no sockets. Each shared the machine with other runs or a build.

| `bucketsync-drill` | What | Figure | Target |
| --- | --- | --- | --- |
| `hot-bucket` | Compacting 20 million ops on one thread, two runs | 7.1 and 7.9 million ops/s, in 21 MB | 2 million, in 256 MB |
| | Checksums at 2,001 past checkpoints, two runs | Unchanged | Unchanged |
| | 5,000 tablets page through it, under writes and 83 compactions, one run | No mismatch, wrong row or restarted download | None |
| `many-buckets --overwrites 1 --rate 100000` | Opening a store of 2 million buckets, as a kill leaves it | 1.08 s (0.98–1.11), 696 MB (685–700) | A node serves in 5 s, in 1 GB |
| | Reconnecting up to date, p99 | 0.37 ms (0.36–0.65), and no bucket is scanned | No scan |
| | Catching up on 108 ops, p99 | 1.9 ms (1.9–2.1) cached, 12 ms (10–69) from the disk | |
| `churn --buckets 200000 --overwrites 20 --rate 150000` | Peak disk over the live rows, in the first overwrite and the last | 1.89 (1.88–1.90) and 1.89 (1.88–1.90); never over 1.93 | 2, and level |
| | Bytes written for each byte changed | 2.2 | |
| | The store's CPU for a change | 4.0 µs (3.4–4.1) | |

The other `hot-bucket` run was stopped at a limit of 215 s, before its tablets had finished; the whole one took 271 s.
The row index and the log are not in the disk's figure. [The journal](../decisions/store/lanes-and-passes.md) has a longer run.

Waits while a bucket of 10 million ops is compacted, with 100 tablets following it:

```sh
bucketsync-fleet bench --launch 1 --shape global --only compaction --backlog 10000000 --rate 1000
```

| Commit to tablet | Before | During (2.2 to 2.4 s) | During over before | Target |
| --- | --- | --- | --- | --- |
| p99, ms | 29.4 (29.3–29.6) | 31.4 (30.5–40.7) | 1.07 (1.03–1.38) | 1.25 |

The run at 1.38 misses. In its round the virtual CPUs waited 69 s for the host's, against under 3 s in the other two.

### Other shapes

```sh
bucketsync-fleet bench --launch 1 --shape SHAPE --only reconnect,ingest,wave --away-nights 1 --wave-seconds 4 --steady-seconds 4
```

| Shape | Tablets | Ingest, 1,000 changes/s | Reconnects per CPU second | Wave p99, ms | Commit to tablet p99, ms | Night's amplification |
| --- | --- | --- | --- | --- | --- | --- |
| `fieldline` | 3,000 | 144 (100–162) | 3,860 (3,660–4,460) | 40 (37–44) | 15 (14–19) | 1.06 |
| `global` | 100 | 130 (130–138) | 11,100 (10,500–11,200) | 52 (45–54) | 18 (18–20) | 1.00 |
| `queue` | 100 | 92 (86–98) | 11,800 (10,700–11,900) | 89 (24–93) | 18 (17–18) | 1.00 |
| `many-buckets` | 100 | 156 (144–166) | 312 (291–339) | 29 (28–31) | 12 (5.9–12) | 1.53 |
| `big-rows --sample 0.3` | 100 | 0.14 (0.14–0.15) | 7,060 (6,500–7,180) | 112 (100–113) | 291 (264–293) | 1.00 |
| `one-row` | 3,000 | 74 (64–82) | 3,940 (3,690–4,000) | 44 (38–50) | 22 (20–29) | 1.06 |

- With `queue` and `big-rows` the node finished within about 0.3 s of the writer, so ingest is as fast as Postgres
  could be written to.
- `one-row` misses the 100,000 changes/s. Postgres's walsender has one core, and sends three messages for each row.
  [The journal](odd-shapes.md) has the profile.
- With `big-rows`, Postgres alone takes 197 to 246 ms at p99 to confirm a write, and the wait includes that.
- `many-buckets` has 25 times the buckets, and a reconnect costs 12 times as much. Its amplification is over the 1.3 that
  Fieldline keeps to: a connection's first checkpoint lists all 998 buckets, and most data lines hold a few ops.

### Hard loads

One node on four cores with a 1,024 MB [budget](../../docs/memory.md), on a quiet machine, one run each. An unrelated tablet follows a row
that changes ten times a second, and its wait runs from that commit.

| Load | Result | Its worst wait, ms | Peak MB |
| --- | --- | --- | --- |
| One user opens 200 streams with a 60 kB parameter in each of 900 buckets | Refused | 10 | 98 |
| One user opens 200 streams with 590,000 objects in each request | Refused | 20 | 206 |
| One user opens 600 streams that repeat a subscription 3,000 times | Refused | 10 | 184 |
| One user opens 6,000 streams of 9,990 buckets | Served up to its share | 40 | 639 |
| 2,000 tablets ask for 10 MB rows, and stop reading | They wait, or are dropped | 10 | 727 |
| 500 users share a lookup of 200,000 rows, with one insert a second | 0.04 cores | 20 | 159 |
| 17,000 tablets of 500 buckets hang up together, with the default budget | 2.1 CPU s | 120 | 1,002 |
| 10,000 updates to an unsynced column of 1 MB rows | | 20 | 420 |
| A column is added to each of 2,000 tables | | 260 | 161 |
| A dispatcher has 8,000 open orders, and 300 turn over each second | 46 checkpoints a second | | |
| A tablet reads a busy 20 MB bucket at 50 kB/s | 28 MB of disk, against 13 MB without it | | |
| A million buckets are emptied | 50 bytes of disk each, and 46 MB of memory after a restart | | |

Each [scenario](../../docs/benchmark.md#your-own-schema) below ran once at its size and once at ten times that, with Postgres, the node and
the tablets on the same eight cores. None had a refusal or a wrong row. A commit that reaches almost nobody costs 1.2 ms of CPU.

```sh
bucketsync-fleet scenario --memory-mb 1024 testing/fleet/scenarios/*.yaml
```

| Scenario | Size | Tablets | CPU ms a connect | CPU ms a commit | Last commit verified by all, ms | Unrelated tablet's worst wait, ms | Peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bulk-update` | 10,000 rows | 20 | 1 → 6.5 | 90 → 583 | 51 → 360 | 51 → 306 | 86 → 280 |
| `company-wide-grant` | 1,700 users | 1,700 → 17,000 | 0.5 → 0.6 | 123 → 820 | 22 → 188 | 9 → 74 | 103 → 568 |
| `dispatchers` | 900 orders | 8 | 10 → 71 | 3.5 → 7.1 | 4 → 22 | 8 → 26 | 48 → 106 |
| `folder-tree` | 900 folders | 6 | 12 → 120 | 3.5 → 7.5 | 5 → 16 | 9 → 20 | 53 → 129 |
| `hot-row` | 20,000 rows | 6 | 22 → 180 | 1.1 → 1.3 | 15 → 21 | 76 → 628 | 88 → 388 |
| `kiosks` | 1,500 kiosks | 1,500 → 15,000 | 0.3 → 0.4 | 58 → 340 | 17 → 105 | 9 → 95 | 45 → 95 |
| `large-lookup` | 100,000 rows | 500 → 5,000 | 0.6 → 0.7 | 1.7 → 2.3 | 11 → 39 | 14 → 21 | 140 → 440 |
| `long-token` | 500 sites | 50 | 2.6 → 21 | 3.5 → 8.2 | 5 → 17 | 9 → 35 | 50 → 142 |
| `mailing-list` | 200 recipients | 50 | 0.6 → 0.4 | 4.3 → 8.0 | 24 → 26 | 5 → 10 | 49 → 153 |
| `many-partitions` | 100 partitions | 50 | 1 → 1 | 2.4 → 2.9 | 4 → 17 | 29 → 33 | 53 → 84 |
| `many-subscriptions` | 500 subscriptions | 50 | 3 → 30 | 4.2 → 8.2 | 7 → 16 | 40 → 316 | 57 → 236 |
| `reorganisation` | 1,700 users | 1,700 → 17,000 | 0.4 → 0.4 | 150 → 970 | 39 → 262 | 17 → 103 | 66 → 225 |
| `turnover` | 200 commits | 50 | 0.6 → 0.4 | 30 → 53 | 25 → 42 | 26 → 39 | 263 → 598 |
| `wide-table` | 150 columns | 50 | 1 → 6.6 | 2.7 → 6.5 | 8 → 6 | 6 → 22 | 69 → 269 |

- In `large-lookup`, keeping the lookup up takes under 0.1 ms of each commit, and no tablet is woken.
- Each checkpoint passes over all of a tablet's buckets, at about 20 ns each. That is the growth in `long-token`,
  `many-subscriptions`, `dispatchers` and `folder-tree`.
- In `turnover`, a commit costs more as the store grows, and memory is still rising after a million closed orders.
- The unrelated tablet's wait passes 250 ms in `hot-row`, `many-subscriptions` and `bulk-update`.

### Ten times the data

```sh
bucketsync-fleet bench --launch 1 --tablets $n --backlog ${n}00 --night 290 --only ingest,wave --away-nights 1 --wave-seconds 4 --steady-seconds 1
```

| What | 1,500 tablets | 15,000 tablets | Growth |
| --- | --- | --- | --- |
| First copy, s | 0.46 (0.36–0.64) | 1.22 (1.10–1.41) | 2.7 |
| Memory after it, MB | 172 (168–180) | 604 (553–628) | 3.5 |
| CPU for the backlog, s | 1.89 (1.83–2.75) | 21.8 (20.5–22.7) | **11.5** |
| CPU for the wave, s | 1.33 (1.30–1.92) | 13.2 (12.1–13.9) | 9.9 |
| Memory after it, MB | 399 (390–415) | 1,146 (1,138–1,225) | 2.9 |

Ingest's CPU grows faster than the work, which misses the target, but the cost of a change nearly levels off. It is 12.6 µs
and 14.5 µs here, 15.2 µs with 45,000 tablets and 15.9 µs with 150,000. The last two are one run each, with
`--only ingest --sample 0.001`, beside two drills. The rise has not been profiled.

### A huge transaction

`bucketsync-fleet bench --launch 1 --tablets 143000 --only transaction --sample 0.001`, two runs, beside two or three drills:

| What | Figure |
| --- | --- |
| First copy of 10.8 million rows into 958,000 buckets | 10.4 and 12.2 s, leaving the node at 1.2 GB with its caches |
| One transaction of 5 million rows: from its commit until it is served | 20 and 21 s |
| The node's peak memory meanwhile, over what it had settled at before | 74 and 100 MB |

### Repairs of a large table

One node and Postgres 15, on a 32-core machine that was heavily overloaded (load averages of 80 to 180). The table has
10 million rows of three integers, and takes about 1,000 updates a second. A write transaction is left open throughout. A
tablet that does not read the table is timed from each commit to its checkpoint, starting `psql` included. The application
takes an exclusive lock on the table three times during each copy.

| Migration | Runs | The table's readers wait, s | The other tablet's longest wait, s | The application's longest wait for its lock, s |
| --- | --- | --- | --- | --- |
| None | 2 | | 0.05, 0.07 | |
| `TRUNCATE` | 2 | 47, 63 | 0.25, 0.50 | |
| `VACUUM FULL`, under `FOR ALL TABLES` | 1 | 44 | 0.44 | 0.08 |
| The primary key is dropped | 1 | 219 | **1.7** | 0.17 |
| `ALTER TYPE … USING` changes every row | 2 | 75, 108 | **22, 23** | 0.09, **1.03** |

The target for the last two columns is 1 s. The 22 s are Postgres's own: such a rewrite writes every row to the WAL, and its
sender spills them to disk and reads them back before it sends any later commit.

### Schema changes

```sh
cargo bench -p bucketsync --bench migrations -- waits    # or: -- tables
```

One node and Postgres 15. **The machine was overloaded, at load averages of 60 to 150, and two runs overlapped.** A partitioned
table of 10 million rows takes 2,000 updates a second, beside an open write transaction, with autovacuum off. A tablet's wait
is the greatest age that its checkpoint reaches. The reader has 500 of the rows. [Schema changes](../../docs/schema-changes.md) says why each costs what it does.

| Migration | Other tablets wait, s | The table's reader waits, s | Ops sent to it | Rows copied |
| --- | --- | --- | --- | --- |
| None | 0.08 (0.08–0.12) | 0.08 (0.08–0.12) | 0 | 0 |
| Create an empty partition | 0.06 (0.05–0.07) | 0.06 (0.05–0.07) | 0 | 0 |
| Attach one | 0.05 (0.05–0.09) | 0.05 (0.05–0.09) | 0 | 0 |
| Drop one | 0.06 (0.06–0.09) | 0.07 (0.06–0.09) | 0 | 0 |
| Add a nullable column | 0.06 (0.05–0.12) | 0.07 (0.05–0.12) | 0 | 0 |
| Set publication options, unchanged | 0.32 (0.29–0.54) | 0.32 (0.29–0.54) | 0 | All, in 42 s |
| Add a column with a constant default | 1.84 (1.13–2.35): **missed** | 1.89 (1.11–2.35): **missed** | 500 | All, in 94 s |
| Drop a column that `*` reads | 0.87 (0.39–1.34): **missed** once | 58 (40–106) | 0 | All, in 58 s |
| Target | 1 | 1, except for the dropped column | | |

No statement of the application took over 0.08 s, against a target of 1 s. That includes an exclusive lock a second after each
migration. [The journal](../decisions/schema-changes/proving-ddl-harmless.md#waits) has three earlier runs, and what is known of the misses.

| The node's CPU, s | 200 tables | 2,000 tables | Growth (target 12) |
| --- | --- | --- | --- |
| To start, with one wildcard | 0.82 (0.68–0.97) | 6.67 (6.66–7.23) | 8.1 |
| To start, with a stream for each table | 0.85 (0.79–0.90) | 8.34 (8.16–9.00) | 9.8 |
| To follow a new column in each, with one wildcard | 0.20 (0.19–0.30) | 1.02 (0.90–1.32) | 5.1 |
| The same, with a stream for each table | 0.22 (0.20–0.26) | 1.26 (1.19–1.31) | 5.7 |

## A fleet on 0.2.0

300,000 tablets return a night behind, to 2 million buckets under 25,000 changes/s, by the
[sharded commands](../../docs/benchmark.md#a-fleet-on-many-machines). **Each figure here is one run.**
[The journal](../decisions/load/the-wave-on-two-cores.md) says which build each ran on.

| | |
| --- | --- |
| Nodes | AMD EPYC virtual machines, with disks capped at 3,000 IOPS and 125 MiB/s. Their speeds differ by up to 2.8 times. |
| Network | Tunnelled. A busy two-core node loses 0.6 cores to the tunnel and the rest of the kernel, and 0.25 to its host. |
| Wire | TLS 1.3, ES256 tokens, BSON and gzip. Keys are random UUIDs. |
| Tablets | Simulated, on 40 machines. 1% are fresh, and 5% are from before a fold, though only a little further behind than the rest. Each run reuses the same saved tablets, so later runs are up to 1.8 nights behind. |
| Source | Postgres 15 on eight cores |
| Cold | Each read replica's page cache is dropped two seconds before the wave. Otherwise it is left alone, though these machines reclaim it when it is idle. |
| Checks | Every checksum, and 3 million rows of 7,464 tablets against Postgres |

These runs have three two-core voters that take no tablets, and **17 four-core replicas.**

| Run | Wave p50, ms | Wave p99, ms | Commit to tablet p99, ms | Target |
| --- | --- | --- | --- | --- |
| Cold, over 60 s | 78 | **385** | 178 | 2,000 and 500, but on [two-core nodes](#on-twenty-two-core-nodes) |
| Over 30 s | 105 | 553 | 336 | |
| Within 5 s | 8,900 | 19,500 | 1,600 | 12,000: **missed**; and 2,000 |

| What | Figure | Target |
| --- | --- | --- |
| The stock Node SDK in the cold wave, 60 devices, from `connect` until the rows are in its tables | p50 186 ms, p90 275 ms, the slowest 2.6 s | |
| Commit to tablet p99 with all connected | 101 ms | 150 |
| Download amplification | 1.07 | 1.3 |
| A replica's CPU in the cold wave, with 17,600 tablets | 0.8 to 1.4 cores | 0.6: **missed** |
| 100,000 changes/s for 30 s, with all connected | Commits are 15 s late at p99, and catch up in about 25 s. No connection fails. | 3 s: **missed** |
| Sustained ingest, on a two-core leader | 78,000 changes/s | 100,000: **missed** |
| First copy of 22.7 million rows, on two-core voters | 147 s | 90 s: **missed** |
| Six of the 17 replicas are killed while 180,000 tablets return | The last that was connected is back in 10.1 s | 10 s: **missed** |
| Ready after `kill -9`, with no load | Replicas 1.2 to 2.7 s. Voters 2.7 to 6.3 s. | 3 s: **missed** by voters |
| New replicas take whole copies of 3.6 GB each at once, with no load; fills have not been measured here | 17 from 20 nodes: 28 to 59 s. 57 from three voters: 42 to 118 s. | The disk allows 27 s |

- The herd finishes 16,500 tablets a second. Each replica's cores are then nearly full, and its disk makes up to 2,450 reads a second.
- Bursts, sustained ingest and the first copy are limited by the two-core leader.

### On twenty two-core nodes

The same fleet on **20 two-core nodes,** all in the balancer, which does not probe. They finish about 4,600 tablets a second in the wave over 60 s,
which brings 5,000. No run here had a refusal, a node that left readiness, or an election without a fault.

| Over 60 s | Wave p50, s | Wave p99, s | Commit to tablet p99, s | Referrals a tablet |
| --- | --- | --- | --- | --- |
| Cold, three runs | 0.57; 0.89; 0.82 | **9.9; 8.5; 10.2** | 1.6; 1.6; 1.6 | 0.15; 0.16; 0.15 |
| Target | | 2: **missed** | 0.5: **missed**. Past capacity, 2. | 0.1: **missed** |
| The leader is killed at 35 s | 0.61 | 12.3 | 1.8 | 0.12 |
| Target | | 2: **missed** | 1.5: **missed** | |
| Cold, 900,000 tablets on 60 nodes | 1.3 | 14.7 | 1.7 | 0.10 |
| Target | | Within a quarter of 20 nodes': **missed** | | |
| Cold, with each replica kept to two cores of four, so that the tunnel has others | 0.13 | 2.4 | 0.55 | 0.13 |

In the last row the three voters still have only two cores, and the replicas' live updates all take under 0.25 s. In the first cold run, the stock Node SDK
took 0.5 s at p50 and 3.1 s at p90. Waits were back to normal within 0.2 s of the queue's end, against a target of 5.

## The page before 0.4

This was the manual's page at 3a8d3005. Unless a section names its build, figures are of 0.2.0, which is commit 0c38293, or of builds just before it. 0.3.0 is fd7b372.
Its comparison with PowerSync Service is [the third](against-the-peer.md#the-third-comparison).

### What the fixes of 0.3.0 cost, before 0.4

```sh
bucketsync-fleet bench --launch 3 --bucketsync BUILD --only ingest,wave --away-nights 1 --wave-seconds 4 --steady-seconds 2
```

One simulator drove 0c38293 and ee52d9b alternately, on an otherwise idle 32-core AMD EPYC virtual machine.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| First copy of 228,000 rows, s | 0.80 (0.75–0.84) | **1.25** (1.17–1.39) |
| Ingest, changes/s, limited by the writer | 143,000 (129,000–150,000) | 139,000 (139,000–149,000) |
| Changes for a second of the nodes' CPU | 31,000 (29,300–31,800) | 32,800 (31,900–37,000) |
| Catching up after the last write, s | 0.04 (0.04–0.04) | **0.13** (0.09–0.23) |
| A wave of 3,000 tablets, p99 in ms | 27.6 (27.4–30.2) | 27.8 (27.0–28.0) |
| Commit to tablet in the wave, p99 in ms | 17.4 (14.1–18.0) | 18.3 (17.8–26.1) |
| The three nodes' memory in the wave, MB | 855 (854–856) | 876 (876–902) |

It has not been measured whether the first copy's 0.45 s is fixed, or grows with the rows.

### A fleet, before 0.4

Tablets return within 60 s, a night behind, to 2 million buckets under 25,000 changes/s, by the [sharded commands](../../docs/benchmark.md#a-fleet-on-many-machines).
Every run is listed. [The journal](the-wave-asked-again.md) names the builds, which are from after 0.3.0.

| | |
| --- | --- |
| Nodes | Two-core virtual machines, with disks capped at 3,000 IOPS and 125 MiB/s. Their speeds differ by up to two times. Three are voters. |
| Network | Tunnelled, which takes 0.55 cores of a busy node. Its host takes about 0.15 more. |
| Wire | TLS 1.3, ES256 tokens, BSON and gzip. Keys are random UUIDs. Tablets go to any node at random. |
| Tablets | Simulated, 12,500 to a two-core machine. 1% are fresh, and 5% are from before a fold, though only a little further behind than the rest. Past 300,000, a technician has two. |
| Source | Postgres 15 on eight cores |
| Cold | Each read replica's page cache is dropped two seconds before the wave |
| Checks | Every checksum, and the rows of one tablet in 40 against Postgres |

| Run | Wave p99, s | Commit to tablet p99, s | Target |
| --- | --- | --- | --- |
| 300,000 tablets on 20 nodes | **0.60; 0.52; 0.55** | 0.39; 0.33; 0.34 | 2 and 0.5 |
| The leader is killed at 45 s. One retry wait is not counted. | 2.98; 0.53; 0.62 | 1.37; 0.98; 0.97 | 2 and 1.5: **missed** in the first run, when a simulator's machine stalled |
| The balancer probes `/probes/room`, with 287,500 tablets | 0.51 | 0.33 | |
| 500,000 tablets on 34 nodes in three zones | 1.00; 0.92; 0.70 | 0.50; 0.71; 0.40 | 2 and 0.5: commits **missed** in one run |

The median wait is 0.1 s, and no tablet was refused. About 6% are referred to another node, most of them by the leader. At the wave's end a replica's process takes
0.8 cores and 500 to 620 MB. Seventeen new replicas, started at once with no load and no cap on their disks, served after 1 s, and had all 3.1 GB after 24 to 52 s.

**When one zone of three is killed at 45 s,** nothing collapses, and every tablet is served in the end. These are single runs on the 34 nodes, with a balancer that probes readiness.

| Tablets | Wave p99, s | A tablet that lost its node is back, p99, s | Commit to tablet p99, s |
| --- | --- | --- | --- |
| 500,000 | 68 | 85 | 3.0 |
| 375,000 | 9.5 | 18 | 2.0 |
| 187,500 | 5.2 | 14 | 1.9 |

The 23 nodes that are left can hold only 425,500 tablets, since each may open 20,000 files. So in the first row the rest waited until the zone came back, 45 s later. The
other rows include the client's 5 s retry wait, and simulators that were up to 1.2 s late at each step. With 187,500 the nodes themselves answered every request within 1.5 s.
How much spare capacity keeps a whole recovery within 2 s of the retry wait is not known.

### Past capacity, before 0.4

These are single runs of 0.2.0, on 20 slower two-core nodes, which finished about 4,600 tablets a second in the wave over 60 s. None had a refusal, a node that left readiness, or an election.

![Tablets finished each second, against tablets that arrive](../images/past-capacity.svg)

| Arrivals a second | Finished a second | Wave p99, s | Commit to tablet p99, s | Referrals and failed connections a tablet |
| --- | --- | --- | --- | --- |
| 2,500, with half of the fleet | 2,484 | 0.41 | 0.26 | 0.06 |
| 10,000 | 6,373 | 27 | 1.6 | 0.09 |
| 25,000 | 7,594 | 51 | 1.6 | 0.09 |
| 50,000 | 7,984 | 48 | 1.5 | 0.08 |
| Target | No fall of over a tenth | | 2 | 0.1 |

The rate rises past capacity because handshakes are done first, and because fewer tablets are connected meanwhile. The leader refers all of its twentieth of the
tablets, and slow machines refer to quick ones. [With a slow machine as the leader](../decisions/load/the-wave-on-two-cores.md#a-slow-machine-in-the-lead), commits took 2.2 to
6.9 s in the same sweep, which **misses** the target.

In two more runs, a single two-core replica took 15,000 tablets, cold. Both were among the quicker machines.

| The replica | Wave p99, ms | Commit to tablet p99, ms | Disk reads a tablet | Target |
| --- | --- | --- | --- | --- |
| Tokens list the buckets, and tablets are a third of a night behind | 383 | 264 | 2.7 | 2,000, 500 and 8 |
| It and its page cache may use 944 MB, and its store is 3.5 GB | 279 | 223 | 2.4 | 3,000, 500 and 8 |

### Sizing, before 0.4

| Resource | Rule | At the Fieldline load |
| --- | --- | --- |
| Cores | A four-core node takes about 950 returning tablets a second, and a two-core node 250 with half a core to spare, while others are connected. Leave room for [a lost zone](#a-fleet-before-04). | 20 nodes with two cores |
| Nodes | One for each 17,000 tablets where a process may open 20,000 files, and a spare | 18, or fewer with a higher limit |
| Voters | Three. Two cores ingest about 78,000 changes/s beside 17 replicas, so give them four if bursts are higher. | 0.6 cores on the leader |
| Memory | 8 kB a tablet, 100 bytes for each of its buckets, 124 bytes for each bucket that any of them follows, and [the caches](../../docs/memory.md). The store need not fit in the page cache. | 440 to 520 MB on a replica with 17,000 tablets |
| Voters' memory | Past 8 million rows, 60 to 90 bytes a row more, for the row index. It gets at most half of what the node has over 2 GB. Without it, a new leader starts about 8 s behind. | 2.2 to 2.8 GB in use, of 8 |
| Disk space | About 0.6 times the live rows, and the log. Voters add 66 bytes a row. History is kept for an hour at least, so allow more if an hour's changes are many times the rows. | 3.7 GB on a replica, for 4.5 GB of rows, after 120 million changes in under two hours |
| Disk speed | Up to eight reads for each returning tablet, or [one for each changed bucket](../../docs/storage.md#where-readers-do-not-cluster) where readers do not cluster. About three bytes written for each byte changed. | 650 reads a second for 300 tablets |

### On the device, before 0.4

#### Over mobile links, before 0.4

`npm run benchmark:links -w testing/sdk` times `@powersync/node` 1.1.1 in Node.js 20, with no TLS. The links are 20 Mbit/s at 40 ms,
2 Mbit/s at 150 ms with 1% loss, and 400 kbit/s at 400 ms, under BBR. The peer is PowerSync Service 1.25.0 on MongoDB 7.0, not compacted
before the catch-up. The machine had 32 cores and a load average of 60 to 110, which blurs the fastest link.

| What | Link | Transport | Peer, s | bucketsync, s | Times as fast | kB: the peer's, and ours |
| --- | --- | --- | --- | --- | --- | --- |
| First sync, 420 rows | 20 Mbit/s | HTTP | 0.59 | 0.46 | 1.23 (1.14–1.28) | 70; 63 |
| |  | WebSocket | 0.67 | 0.53 | 1.26 (0.96–1.38) | 83; 68 |
| | 2 Mbit/s | HTTP | 0.99 | 0.84 | 1.19 (0.99–1.26) | 72; 57 |
| |  | WebSocket | 1.65 | 1.62 | 1.02 (1.01–1.05) | 84; 60 |
| | 400 kbit/s | HTTP | 2.51 | 2.16 | 1.16 (1.15–1.16) | 70; 57 |
| |  | WebSocket | 3.96 | 3.70 | 1.08 (1.06–1.09) | 82; 60 |
| First sync, 10,000 rows | 20 Mbit/s | HTTP | 1.07 | 0.95 | 1.14 (1.13–1.53) | 1,503; 1,216 |
| |  | WebSocket | 1.30 | 0.99 | 1.31 (1.20–1.47) | 1,752; 1,221 |
| | 2 Mbit/s | HTTP | 6.76 | 5.59 | 1.21 (1.19–1.21) | 1,516; 1,228 |
| |  | WebSocket | 7.96 | 5.83 | 1.36 (1.36–1.40) | 1,773; 1,235 |
| | 400 kbit/s | HTTP | 32.68 | 26.92 | 1.21 (1.21–1.22) | 1,503; 1,219 |
| |  | WebSocket | 38.66 | 27.39 | 1.41 (1.41–1.42) | 1,752; 1,221 |
| A night's catch-up | 20 Mbit/s | HTTP | 0.94 | 0.38 | 2.29 (1.77–2.61) | 216; 43 |
| |  | WebSocket | 0.91 | 0.49 | 1.99 (1.73–2.27) | 301; 47 |
| | 2 Mbit/s | HTTP | 1.57 | 0.79 | 1.91 (1.64–2.04) | 218; 39 |
| |  | WebSocket | 2.50 | 1.39 | 1.78 (1.59–1.82) | 305; 42 |
| | 400 kbit/s | HTTP | 5.50 | 1.91 | 2.84 (2.52–2.89) | 216; 38 |
| |  | WebSocket | 7.52 | 3.31 | 2.26 (2.16–2.27) | 301; 41 |
| Reconnect | 20 Mbit/s | HTTP | 0.16 | 0.13 | 1.33 (1.07–1.54) | 2.6; 2.4 |
| |  | WebSocket | 0.21 | 0.16 | 1.31 (1.27–1.47) | 2.7; 2.5 |
| | 2 Mbit/s | HTTP | 0.42 | 0.37 | 1.14 (1.08–1.32) | 2.6; 2.4 |
| |  | WebSocket | 0.56 | 0.54 | 1.08 (1.04–1.16) | 2.8; 2.5 |
| | 400 kbit/s | HTTP | 1.02 | 0.98 | 1.04 (1.03–1.09) | 2.6; 2.4 |
| |  | WebSocket | 1.42 | 1.40 | 1.02 (1.00–1.04) | 2.8; 2.6 |

- **A first sync misses** the target of twice the peer's speed. The rows alone, under the best deflate, are 60% of the peer's bytes.
- **A catch-up** meets it on the slowest link, and is near it on the others. Over WebSocket at 2 Mbit/s, credits cost four round trips.
- **A reconnect** is never slower, which is its target.

[The journal](../decisions/serving/bytes-on-a-mobile-link.md) works out the floor.

#### Over loopback, before 0.4

`npm run benchmark -w testing/sdk` times [the stock SDK itself](../../docs/benchmark.md#the-stock-sdks-own-time). In five runs on a busy machine, its first
sync of 200,000 rows took 6.4 s over HTTP and 5.6 s over WebSocket.

A fresh tablet of a shared bucket of 500,000 rows costs the node 0.06 to 0.08 CPU seconds, against a target of 0.1. The first such tablet
costs 0.77, and the first after a write 0.17.

#### Parents and shares, before 0.4

`BENCHMARK=joins npm run benchmark -w testing/sdk` grants the same rows [in three ways](../../docs/sync-config.md#parents-and-shares), on three voters.
Set `BUCKETSYNC_BIN` to a release build. This is one run of this version, over loopback on a 32-core AMD EPYC virtual machine that ran nothing
else. A first sync is the median of five, by the stock Node.js SDK 1.1.1. A reconnect is the mean of 1,000, over plain HTTP. CPU is that of all three voters.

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

With `join_at_ingest: false`, one first sync through parents took 14.1 s.

The same benchmark has six more forms. These are the medians of three later runs on such a machine, in which the copied column took 184, 193 and 198 ms.

| The first sync of 6,000 rows through | ms | As a multiple of the column's | Target |
| --- | --- | --- | --- |
| Shares of their parents | 294, 255, 357 | 1.3 to 1.8 | 2: met |
| Shares that end within 90 days | 295, 264, 390 | 1.4 to 1.97 | 2: met |
| Parents that list their users in an array, which count as shares | 306, 245, 347 | 1.3 to 1.8 | 2: met |
| Two parents that are not found by their keys | 228, 196, 169 | 0.9 to 1.2 | 1.5: met |
| Parents that end within 90 days | 214, 171, 253 | 0.9 to 1.3 | 1.5: met |
| Parents of ten crews that end on each of the next 48 hours | 649, 682, 832 | 3.5 to 4.2 | 1.5: **missed**, since each crew has a bucket for each of the next 25 hours |

Fieldline's config has nothing to join. One simulator drove 0.3.0 and this version alternately on that machine, three times each, with
[the command above](#what-the-fixes-of-030-cost-before-04). **This compares whole versions, and not the joins alone.**

| | 0.3.0 | Now | Target: at most 5% more |
| --- | --- | --- | --- |
| A wave of 3,000 tablets, CPU s | 8.97 (8.60–9.47) | 9.24 (8.39–9.38) | Met |
| Its p99, ms | 27.4 (27.3–28.4) | 27.4 (26.6–28.8) | Met |

The figures below are from a machine with a load average of over 100, so trust only CPU times and counts. Ingest is 16 pairs, each run side by side, of
`bucketsync-fleet bench --launch 1 --only ingest --backlog 500000 --tablets 2000`. The [scenarios](#hard-loads-before-04) ran alternately, three times each, with `--scales 1`.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| Fieldline's ingest of 500,000 changes, CPU s | 3.93 (3.13–5.41) | 4.33 (3.71–5.61) | At most 5% more. The whole version takes 7% more (1 to 14%, at 95% confidence). The code for joins and time is 1% of a profile. |
| `large-lookup`: first copy, CPU s | 0.32 (0.31–0.33) | 0.79 (0.74–0.84) | No worse: **missed** |
| `turnover`: ops sent for a commit | 249 (223–270) | 872 (791–964) | No worse: **missed** |
| Their uncompressed kB | 154 (138–167) | 211 (192–235) | |
| CPU ms for a commit | 17.1 (13.5–17.1) | 20.3 (19.0–25.6) | |

A midnight that takes 300,000 rows out of a window costs 2.5 CPU seconds (2.4–2.7), and deleting them 2.9 (2.7–3.0), in three runs of
`cargo bench -p bucketsync --bench scale -- midnight 300000 28`. A million rows have not been timed on a quiet machine.

Both scenarios give users so few parents that joining gains nothing. `join_at_ingest: false` gives them the plan of 0.3.0.

[The journal](../decisions/queries/joins-at-ingest.md#on-a-quiet-machine) has every run on the quiet machine.

#### Snapshots, before 0.4

`BENCHMARK=snapshots npm run benchmark -w testing/sdk`, with a shared bucket of 500,000 rows, over loopback on an idle 32-core machine. A plain
sync is 54 MB. No request was refused.

| Request | Node's CPU, s | MB written | MB sent to each |
| --- | --- | --- | --- |
| By the package | 1.0 | 208 | 53 |
| For the next user, who has other small buckets | 0.15 | 0.05 | 53 |
| Twenty at once | 2.5 | 209 | 53 |
| As a finished file | 2.0 (1.95–2.13) | 328 | 127 |
| For the next user with the same buckets | 0.19 | 0 | 127 |
| Twenty at once | 6.2 | 328 | 127 |

The package's whole call takes 3.9 s for the first user, and 3.1 s for the next.

### On one machine, before 0.4

#### One node's share of the wave, before 0.4

The herd and the live updates of [`bucketsync-fleet share --voters 1`](../../docs/benchmark.md#one-nodes-share-of-the-wave), and `scenario price-lists.yaml --scales 10` with the node on two cores. This version and 0.3.0 took turns on a
32-core AMD EPYC virtual machine that ran nothing else. [The journal](../decisions/load/laps-and-thread-switches.md#what-it-gained) has every run, and each kind of work beside its floor. The last three rows are of [an earlier build](one-nodes-share.md#against-fd7b372).

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| Cold tablets finished a second by two cores | 1,310 (1,273–1,365) | 1,501 (1,425–1,541) | 1.7 times 0.3.0's: **missed** |
| By eight cores | | 4,316 (4,158–4,443) | 3.5 times two cores': **missed** |
| A live update, µs | 41 (36–43) | 31 (29–36) | 18: **missed** |
| Commit to tablet p99 with all connected, ms | 83 (82–83) | 102 (102–107) | |
| The replica's memory in the herd, MB | 520 (481–534) | 560 (556–563) | |
| 3,000 tablets share 300 buckets that all change: CPU ms a commit | 2,614 (2,405–2,702) | 115 (114–127) | |
| The same: until all have verified the last commit, ms | 3,758 (2,784–4,050) | 88 (80–96) | |

#### Costs, before 0.4

These ran on a 32-core AMD EPYC virtual machine that was busy with other work, unless they say otherwise. The journal's entries have the
commands and every run.

| What | Figure | Target | Entry |
| --- | --- | --- | --- |
| A change on a two-core leader with two followers and 7.6 million rows, in a backlog | 10.6 to 11.6 µs | 14 µs | [The leader](../decisions/ingest/a-leaders-long-tail.md) |
| A change at 25,000 changes/s, in `share --only changes --tablets 3000` on a quiet machine: on the leader | 14.1 µs (14.0–15.1) | 12 µs: **missed** | [Packing](../decisions/store/packing-on-the-leader.md) |
| The same on a follower | 5.5 µs (5.4–5.9) | | The same |
| The same on a replica | 3.8 µs (3.7–4.7), or 0.1 cores | 3 µs: **missed** | The same |
| A returning tablet, with its handshake, in one run | 1.27 ms | 2 ms | [A tablet](../decisions/load/a-tablet-in-a-wave.md) |
| The same with its share of the log and of live updates | 2.25 ms | 2 ms: **missed** | The same |
| A two-core replica's peak memory with 15,000 tablets, in one run | 433 MB | 450 MB | The same |
| Memory with 20 million buckets of one small row each | 390 MB at rest, and 1.1 GB in the first copy | 1 GB before caches | [Memory](../decisions/load/the-stores-memory.md) |
| Ready after `kill -9` with those, on a disk in memory, in five runs | 2.9 s (2.4–4.4) | 3 s | The same |
| Opening a cold store of 40 million rows and 6.2 GB, in one run of `bucketsync-drill grown` | 6 ms, and 0.5 MB read | | [Indexes](../decisions/store/indexes-by-the-page.md) |
| What its daily merge writes, after 3 changes and after 2 million | 0.26 and 5.7 GB, at most 269 MB at a step | | [Segments](../decisions/store/merging-in-segments.md) |
| A data directory with 11.5 MB of rows, at its peak in ten minutes of `scripts/demo --tablets 750 --rate 5000` | 71 MB | 100 MB | |
| A new replica's first verified tablet, with a store of 1.4 GB, on a quiet machine with no load and an uncapped disk | 0.25 s (0.23–0.27); all has arrived after 2.2 s | 15 s | [Fills](../decisions/cluster/serving-before-the-copy-arrives.md) |
| The store at its peak, over its live rows, with 2 million buckets | 0.56, in one run | 0.8 | [The store](../decisions/store/what-a-change-costs-the-store.md) |
| Disk reads for a returning tablet, by lookup, claims, subscriptions or nested lookups | 1 to 4, and under 100 kB | 8, and 350 kB | [Groups](../decisions/store/groups-from-sessions.md) |

#### Hard loads, before 0.4

Each [scenario](../../docs/benchmark.md#your-own-schema) ran once, with Postgres, the node and the tablets on a quiet eight-core machine. None had a refusal or a
wrong row. An unrelated tablet follows a row that changes ten times a second, and its wait runs from that commit.

```sh
bucketsync-fleet scenario --memory-mb 1024 --scales 10 testing/fleet/scenarios/*.yaml   # the three marked † with --scales 1
```

| Scenario | Size | Tablets | CPU ms a connect | CPU ms a commit | Last commit verified by all, ms | Unrelated tablet's worst wait, ms | Peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bulk-update` | 100,000 rows | 20 | 6.5 | 977 | 384 | 324 | 201 |
| `company-wide-grant` † | 1,700 users | 1,700 | 0.7 | 207 | 30 | 12 | 85 |
| `dispatchers` | 9,000 orders | 8 | 109 | 11 | 27 | 25 | 97 |
| `folder-tree` | 9,000 folders | 6 | 207 | 11 | 28 | 23 | 111 |
| `hot-row` | 200,000 rows | 6 | 130 | 2.4 | 28 | 19 | 220 |
| `kiosks` † | 1,500 kiosks | 1,500 | 0.5 | 112 | 20 | 13 | 46 |
| `large-lookup` | 1,000,000 rows | 5,000 | 0.9 | 4.4 | 69 | 13 | 356 |
| `long-token` | 5,000 sites | 50 | 37 | 9.7 | 22 | 20 | 112 |
| `mailing-list` | 2,000 recipients | 50 | 1.0 | 11 | 27 | 13 | 156 |
| `many-partitions` | 1,000 partitions | 50 | 1.6 | 6.0 | 38 | 54 | 77 |
| `many-subscriptions` | 5,000 subscriptions | 50 | 49 | 10 | 21 | 24 | 161 |
| `reorganisation` † | 1,700 users | 1,700 | 0.5 | 243 | 64 | 18 | 61 |
| `turnover` | 2,000 commits | 50 | 0.8 | 62 | 42 | 111 | 225 |
| `wide-table` | 1,500 columns | 50 | 5.2 | 7.7 | 15 | 13 | 200 |

The unrelated tablet can miss its target of 250 ms in `bulk-update`. Its commit comes after one of 100,000 rows, which Postgres alone takes 145 to 363 ms to decode.

#### Schema changes, before 0.4

```sh
cargo bench -p bucketsync --bench migrations -- waits
```

While a column with a constant default is added to a table of 10 million rows, other tablets wait 0.59 s (0.52–0.61), against a target of 1 s.
An edit to a definition that changes rows of a 990,000-row table holds its readers for 4.6 to 8.2 s. Both are of a debug build, at a load average
of 100 to 140.

#### Copies and large commits, before 0.4

```sh
cargo bench -p bucketsync --bench scale -- commit 1000000 4
cargo bench -p bucketsync --bench scale -- copies 5000000 16
cargo run --release -p bucketsync-row-index --example hot_rows -- 10000000
```

These are of a build after 0.3.0: one node on 4 or 16 cores of a quiet 32-core AMD EPYC, with Postgres 15 and rows of 300 bytes. After the first copy,
the source takes 25,000 changes a second. Memory is plentiful.

| What | Figure | Target |
| --- | --- | --- |
| Other tablets' longest wait during a deploy; during `verify` | 0.09 s (0.09–0.11); 0.07 s (0.06–0.07) | 1 s |
| Their wait beside an insert of a million rows; beside an update, by [a test of the same shape](the-grown-load.md#a-large-commit-with-plenty-of-memory) | 1.8 s (1.8–1.8); 2.2 s (2.0–2.3) | 2 s: **missed** |
| First copy of 3 million rows | 810,000 rows/s (790,000–810,000) | A million: **missed** |
| Bytes written until it is served, over those kept, without the log | 1.53 (1.43–1.78) | 2 |
| Repair of 5 million rows after a lost slot | 5.8 s (5.7–6.4) | 2 s: **missed** |
| Reads for 1,000 changes on a new leader, whose row index is ten times its cache, with a twentieth of the rows busy; after a restart | 24; 54, in one run | 120, which is 25,000 changes/s at 3,000 IOPS |

#### Postgres's ingest against 0.3.0, before 0.4

```sh
bucketsync-fleet bench --launch 3 --bucketsync BUILD --only ingest
```

One simulator drove fd7b372 and ac3f9dc8 alternately, on a 32-core AMD EPYC virtual machine with Postgres 15. **Its host was short of CPU in one run of 0.3.0 and in two of the
newer build,** which skews the medians. So each figure is of the first pair of runs, where neither was disturbed, with the range of all three in brackets.
The copy and the backlog are of one table on one node, and their rows were not compared with the source's.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| First copy of a million rows, s | 2.02 (2.02–3.34) | 1.33 (1.33–1.99) | No slower |
| Its CPU s, until 4 s after the node is ready | 6.16 (6.16–9.32) | **7.16** (7.16–10.05) | |
| A backlog of 100,000 transactions of up to five updates, s | 2.52 (2.44–3.39) | 2.52 (2.52–3.45) | No slower |
| Its CPU s, until 2 s after it is drained | 5.34 (5.32–6.69) | 4.68 (4.68–7.16) | |
| Fieldline's 500,000 changes on three voters, 1,000 changes/s, limited by the writer | 159 (98–159) | 161 (94–161) | |
| Their CPU s | 12.2 (12.2–16.4) | 12.2 (12.2–15.4) | At most 5% more: **not settled** |

These runs vary too much to show 5%, and [16 pairs of an earlier build](#parents-and-shares-before-04) missed that target.
[The journal](../decisions/ingest/the-source-boundary.md#speed-against-the-release) has every run, and the load.

#### The grown load, before 0.4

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
| Wait beside an insert; an update of a million cold rows, on four cores just after a cold start, s | 4.6; 33 | 2.9; 13 | 19; 36 | | 2: **missed** |

With 10 million rows and a budget of 16 GB, the first copy ran at 703,000 rows/s and wrote 1.88 times what it kept. A repair ran at 1.54 million rows/s, and a fresh tablet
was served 0.02 s into it. [The journal](the-grown-load.md) says what stops each missed figure.

#### MySQL and MongoDB, before 0.4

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

#### Restoring from the archive, before 0.4

```sh
ARCHIVE_TABLETS=24000 cargo test -p bucketsync --test fleet time_to_serve -- --ignored --nocapture
```

Three voters lose their disks under 1,000 changes a second, stay down for 5 s, and [restore](../../docs/archive.md#restore) on demand from MinIO. They share one link to it of 10 MB/s, on which each request takes 20 ms.
These are single runs of a debug build on a busy machine.

| Fieldline for | Until the nodes are ready | Until ten fresh tablets are served | Fetched by then |
| --- | --- | --- | --- |
| 3,000 tablets | 7 s | 11 s | 100 MB |
| 24,000 tablets, an image of 300 MB | 61 s | 65 s | 645 MB |

The target of five minutes at any size is **missed**: the time grows with the data, and nothing larger has been run.

### Against earlier releases, before 0.4

Ten shapes and twenty scenarios ran against ad2855b, 5e751ae and 0.2.0. The target is that none is worse than the better of the two. **It is missed** for the CPU of serving tablets.

```sh
bucketsync-fleet bench --launch 1 --bucketsync BUILD --no-tls --only ingest,wave --away-nights 1 --wave-seconds 4 --steady-seconds 2 \
  --backlog 200000 --tablets 2000 [--cold] [--rules RULES | --shape SHAPE]
bucketsync-fleet scenario --bucketsync BUILD --returns --scales 1 testing/fleet/scenarios/*.yaml
```

One simulator drove all three builds, alternately, three times each, on a quiet 32-core AMD EPYC virtual machine. Eight runs went on at once,
each with its node, Postgres and tablets on four cores of their own, and all on one uncapped disk. There is no TLS, since ad2855b has none.
*Cold* means that the node was killed and restarted, and its files dropped from the page cache. No run found a wrong answer.

The ratios are geometric means of the medians, without `large-lookup`, where ad2855b takes 30 times as long. A load counts as worse if all three of
its runs are above all three of the better release's.

| Figure | Over ad2855b | Over 5e751ae | Loads that are worse than the better of them |
| --- | --- | --- | --- |
| Shapes: ingest, CPU | 0.80 | 0.72 | 1 of 10 |
| Shapes: warm wave, CPU | 1.25 | 0.88 | 8 of 10 |
| Shapes: cold wave, CPU | 1.26 | 0.88 | 6 of 10 |
| Shapes: warm p99 | 0.61 | 0.51 | 1 of 10 |
| Shapes: cold p99 | 0.65 | 0.51 | 1 of 10 |
| Shapes: commit p99 warm | 0.90 | 0.83 | 0 of 10 |
| Shapes: commit p99 cold | 0.99 | 0.92 | 0 of 10 |
| Scenarios: first sync, CPU | 1.47 | 1.08 | 17 of 20 |
| Scenarios: commit, CPU | 0.77 | 0.96 | 3 of 20 |
| Scenarios: warm return, CPU | 1.39 | 0.97 | 15 of 20 |
| Scenarios: cold return, CPU | 1.48 | 0.77 | 15 of 20 |
| Scenarios: first sync p99 | 0.21 | 0.21 | 0 of 20 |
| Scenarios: warm p99 | 0.89 | 0.85 | 0 of 20 |
| Scenarios: cold p99 | 0.22 | 0.16 | 1 of 20 |
| Scenarios: unrelated tablet's worst wait | 0.82 | 0.88 | 3 of 20 |

Most of the gain in p99 is a stall that the earlier releases had once in each process's life. [The journal](every-load-against-two-releases.md) has every load, and where the CPU goes.

### Against classic compaction, before 0.4

Commit d289c82 is this system with the classic scheme. Both ran alternately on a quiet 32-core machine, by `bench --launch 3 --no-tls --rate 2500 --backlog 2000000 --only ingest,wave`.

| Three voters, 3,000 tablets | d289c82 | Now | Target |
| --- | --- | --- | --- |
| Download amplification: fresh; a night behind; six nights | 4.82; 1.69; 3.32 | 1.07; 1.06; 1.08 | 1.3 |
| The wave on the wire, MB | 395 | 254 | |
| Wave p50, ms | 8.4 (8.1–8.4) | 13.4 (13.0–13.8) | |
| Wave p99, ms | 25.0 (23.8–30.5) | 23.7 (23.3–23.8) | |
| Ingest, 1,000 changes/s | 156 (155–157) | 175 (170–188) | No slower |
| Servers' CPU for that backlog, s | 80.5 (80.3–81.6) | 59.6 (59.5–59.6) | |

### A hot bucket and a huge transaction, before 0.4

| What | Figure | Target |
| --- | --- | --- |
| 5,000 tablets page through 20 million ops during 240 compactions, one run | No mismatch or restarted download | None |
| Compacting those ops on one thread, in memory, on a busy machine | 3.4 million ops/s (2.8–3.6), in 147 MB | 2 million, in 256 MB |
| Commit to tablet p99 while 10 million ops are compacted, against before | 30 ms, or 1.01 times (1.00–1.02), [by `share --only compaction`](what-compaction-costs.md#the-wait-during-compaction-is-the-unlink) | 1.25 times |
| A transaction of 5 million rows, from its commit until it is served | 20.6 s (20.3–21.2) | |
| The node's peak memory meanwhile, over its idle memory, with the default budget | 765 MB (749–778) | 512 MB: **missed** |

[The journal](every-load-against-two-releases.md#figures-that-had-not-been-measured-since-ad2855b) has the commands.
