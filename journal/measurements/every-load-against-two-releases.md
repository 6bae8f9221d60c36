# Every load against two releases

## The problem

The store was tuned to Fieldline, granted by one lookup. The aim was that no load should take more CPU, or have a worse p99, than the better of
ad2855b and 5e751ae, warm or cold. Nobody had run that. **The aim is missed for the CPU of serving tablets, and met for most p99s.**

## The loads

Four more ways of granting Fieldline's buckets use the same tables, so a fleet need not be loaded again. Six new scenarios were written before any
profile of them: `team-chat`, `encrypted-vault`, `vehicle-tracking`, `back-office`, `shared-documents` and `social-graph`. None was changed after its
first timed run. A scenario's data fits in the node's own caches, so dropping the page cache alone would measure nothing, and a cold run restarts the node too.

```sh
bucketsync-fleet bench --launch 1 --bucketsync BUILD --no-tls --only ingest,wave --away-nights 1 --wave-seconds 4 --steady-seconds 2 \
  --backlog 200000 --tablets 2000 [--cold] [--rules RULES | --shape SHAPE]
bucketsync-fleet scenario --bucketsync BUILD --returns --scales 1 testing/fleet/scenarios/*.yaml
```

`global`, `queue`, `many-buckets` and `big-rows` have 100 tablets. The backlog is 100,000 for `one-row` and 200 for `big-rows`.

One simulator drove all three builds, alternately, three times each, on a quiet 32-core AMD EPYC virtual machine. Eight runs went on at once,
each with its node, Postgres and tablets on four cores of their own, and all on one uncapped disk. There is no TLS, since ad2855b has none.
*Cold* means that the node was killed and restarted, and its files dropped from the page cache. No run found a wrong answer.

## Results

*Now* is 26db54b. The ratios are geometric means of the medians, without `large-lookup`, where ad2855b takes 30 times as long. A load counts as worse if all three of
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

Each cell below has the medians of ad2855b, 5e751ae and now. Bold marks a worse one. [Every run](every-load-every-run.md) is on a page of its own.

| Load | Ingest, CPU s | Warm wave, CPU s | Cold wave, CPU s | Warm p99, ms | Cold p99, ms | Commit p99 warm, ms | Commit p99 cold, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `big-rows` | 1.82; 3.1; **2.1** | 1.2; 2.6; **2.1** | 1.23; 2.9; **2.2** | 109; 166; **139** | 115; 193; 140 | 258; 247; 238 | 252; 249; 245 |
| `claims` | 2.4; 2.5; 1.8 | 2.9; 4.1; 3.1 | 3.1; 4; 3.2 | 45; 38; 13 | 64; 65; 23 | 20; 22; 18 | 16; 17; 18 |
| `fieldline` | 2.8; 2.6; 2.2 | 2.7; 3.7; **3.4** | 2.9; 3.7; 3.2 | 35; 45; 15 | 56; 60; 17 | 15; 17; 16 | 14; 17; 15 |
| `global` | 3.1; 4.2; 2.5 | 0.99; 1.59; **1.39** | 0.87; 1.72; **1.6** | 80; 116; 97 | 51; 79; 100 | 36; 65; 31 | 26; 37; 29 |
| `many-buckets` | 2.1; 2.2; 1.69 | 0.97; 1.32; **1.16** | 1.13; 1.42; **1.32** | 25; 29; 23 | 38; 102; 54 | 24; 26; 13 | 23; 25; 18 |
| `nested` | 2.5; 2.5; 1.92 | 3.4; 4.7; **4.3** | 3.9; 4.8; 4.5 | 42; 47; 16 | 87; 77; 42 | 23; 23; 20 | 19; 20; 18 |
| `one-row` | 1.49; 1.53; 1.06 | 3.6; 4.2; 4.5 | 4; 4.5; 4.2 | 39; 42; 18 | 56; 58; 22 | 21; 20; 22 | 20; 20; 21 |
| `queue` | 2.5; 2.4; 1.75 | 0.78; 1.01; **0.99** | 0.73; 1.16; **1.14** | 35; 51; 87 | 54; 84; **77** | 29; 20; 44 | 23; 22; 24 |
| `scattered` | 2.2; 2.5; 1.79 | 2.9; 3.9; **3** | 2.7; 3.5; **3.2** | 39; 37; 12 | 45; 55; 18 | 17; 18; 12 | 15; 15; 16 |
| `subscriptions` | 2.3; 2.4; 1.77 | 3; 4.1; **3.4** | 3.2; 4.3; **3.3** | 42; 58; 13 | 61; 56; 21 | 16; 23; 14 | 17; 17; 13 |

A scenario's CPU is for each tablet or commit.

| Load | First sync, CPU ms | Commit, CPU ms | Warm return, CPU ms | Cold return, CPU ms | First sync p99, ms | Warm p99, ms | Cold p99, ms | Unrelated tablet's worst wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `back-office` | 0.59; 0.63; **0.78** | 1.79; 1.78; 1.56 | 0.36; 0.49; **0.5** | 0.29; 0.52; **0.5** | 84; 93; 17 | 3; 3; 3 | 49; 66; 3 | 11; 14; 11 |
| `bulk-update` | 0.74; 1.03; **1.05** | 93; 78; **91** | 0.65; 0.74; **0.85** | 0.67; 1.23; **1.08** | 10; 11; 12 | 10; 9; 9 | 8; 20; **11** | 46; 19; **35** |
| `company-wide-grant` | 0.28; 0.4; **0.52** | 213; 110; 116 | 0.34; 0.48; **0.45** | 0.32; 0.54; **0.48** | 49; 49; 3 | 3; 3; 3 | 47; 63; 3 | 31; 9; 11 |
| `dispatchers` | 5.3; 6; **7** | 10; 3.3; 3.2 | 2.8; 3.3; 3.7 | 3; 4.5; **4.5** | 41; 49; 48 | 25; 24; 23 | 24; 33; 28 | 9; 15; 8 |
| `encrypted-vault` | 0.71; 0.95; **1.18** | 3.2; 3.6; 3.6 | 0.36; 0.46; **0.54** | 0.46; 0.71; 0.43 | 82; 69; 14 | 3; 3; 3 | 47; 67; 3 | 18; 18; **124** |
| `folder-tree` | 7.4; 11; **12** | 23; 3.2; 3.3 | 6.7; 8.5; **9.4** | 7.4; 11; **11** | 46; 50; 55 | 33; 28; 33 | 41; 43; 38 | 14; 17; 16 |
| `hot-row` | 8.4; 13; 9 | 1.21; 1.05; **1.17** | 0.31; 0.59; 0.74 | 0.3; 1.33; **0.57** | 161; 167; 153 | 2; 2; 2 | 2; 11; 2 | 18; 15; 10 |
| `kiosks` | 0.16; 0.28; **0.31** | 49; 49; 56 | 0.19; 0.31; **0.26** | 0.19; 0.42; **0.25** | 51; 52; 3 | 2; 2; 2 | 50; 61; 2 | 9; 9; 15 |
| `large-lookup` | 18; 0.54; 0.6 | 59; 1.79; 1.62 | 16; 0.6; 0.48 | 18; 0.62; 0.45 | 2408; 60; 45 | 1802; 52; 33 | 2129; 74; 59 | 1885; 11; 6 |
| `long-token` | 1.86; 2.3; **2.5** | 3.9; 3.7; 3.3 | 1.38; 1.56; **1.73** | 1.41; 2.2; 1.83 | 92; 82; 75 | 50; 41; 45 | 75; 82; 47 | 12; 17; 10 |
| `mailing-list` | 0.23; 0.44; **0.39** | 4.3; 4.6; 4 | 0.4; 0.48; **0.45** | 0.38; 0.79; **0.48** | 38; 37; 3 | 5; 5; 3 | 51; 51; 3 | 8; 10; 3 |
| `many-partitions` | 0.38; 0.65; **0.63** | 2.7; 2.5; 2.5 | 0.26; 0.4; **0.34** | 0.25; 0.72; **0.35** | 49; 49; 4 | 2; 3; 2 | 43; 45; 3 | 12; 8; 4 |
| `many-subscriptions` | 2.4; 2.9; 2.9 | 4.2; 4.2; 3.4 | 2.1; 2.3; 2.2 | 2.3; 3.2; 2.4 | 81; 79; 76 | 59; 60; 57 | 82; 88; 56 | 15; 19; 14 |
| `reorganisation` | 0.2; 0.29; **0.28** | 117; 136; **122** | 0.22; 0.35; **0.28** | 0.21; 0.45; **0.27** | 41; 44; 2 | 2; 3; 2 | 56; 55; 2 | 44; 24; 16 |
| `shared-documents` | 0.56; 0.61; **0.89** | 3.5; 3.6; 2.8 | 0.45; 0.62; **0.56** | 0.51; 0.68; **1** | 116; 97; 43 | 14; 23; 15 | 96; 93; 22 | 24; 16; **33** |
| `social-graph` | 0.64; 0.74; **0.84** | 2.6; 2.6; 2.4 | 0.52; 0.76; **0.61** | 0.5; 0.73; 0.67 | 61; 92; 8 | 4; 4; 3 | 68; 82; 29 | 25; 13; 10 |
| `team-chat` | 0.47; 0.58; **0.66** | 3.6; 3.4; 3.5 | 0.39; 0.57; **0.51** | 0.35; 0.63; **0.49** | 76; 76; 7 | 4; 4; 3 | 55; 78; 7 | 18; 66; 12 |
| `turnover` | 0.24; 0.39; **0.36** | 26; 28; 23 | 0.5; 1.55; 0.98 | 0.75; 2.1; **1.54** | 35; 37; 2 | 5; 5; 3 | 8; 35; 12 | 42; 39; 69 |
| `vehicle-tracking` | 0.22; 0.3; **0.4** | 9.2; 8; 9.3 | 0.25; 0.38; **0.42** | 0.25; 0.43; **0.48** | 62; 55; 6 | 15; 15; 10 | 67; 87; 17 | 23; 13; 12 |
| `wide-table` | 0.69; 0.71; **0.79** | 3.2; 2.9; 2.4 | 0.31; 0.41; **0.48** | 0.23; 0.67; **0.42** | 58; 40; 6 | 3; 3; 3 | 46; 44; 3 | 6; 10; 7 |

## What was fixed

**The table of descriptors.** Every build had a cold p99 near 50 ms, even in `kiosks`, which has 200 rows to read. So it was not the disk. Linux doubles a
process's table of descriptors on demand, and once there are threads it waits for an RCU grace period each time, while every `accept` waits too. A
node now grows the table before its first thread. In `kiosks` the cold p99 went from 48, 45 and 48 ms to 2, 2 and 3. The builds differ by other commits
too, but the old releases stayed at 44 to 69 ms under the same new simulator. The simulator had the same stall on its first connections, and charged it to the
server: ad2855b's first sync of `back-office` went from 164 to 84 ms when that was fixed. This change is most of the gain in p99 above. It is paid once in a
process's life, so a node that has already had as many tablets gains nothing.

**Enrolment in rounds.** For some seconds in each wave, the ingest threads took four times their usual CPU, with no more changes. We first blamed noise, and
then a reconciliation. The metrics showed 160 checkpoints a second for 30 transactions: new clients were being enrolled eight at a time, with a marker every
5 ms. They now go 64 at a time, five times a second. A wave of 2,000 and the 4 s after it took 3.75, 4.28 and 4.42 CPU s, against 4.83, 4.89 and 5.17, on a busy
machine and with a few other commits between the builds. That is 0.3 ms for each new client. A node now enrols 320 clients a second at most, and each waits up to 0.2 s longer.

## What gained nothing

In `folder-tree`, comparing strings in B-trees was the profile's top line. Hash maps in the search for buckets, with one sort at the end, gave 5.1, 6.1 and 6.9 ms for a
warm return against 6.5, 6.5 and 7.2, but 7.0 to 7.2 against 7.1 to 7.5 cold, and 8.1 to 9.0 against 8.0 to 10.1 for a first sync. That is within the noise, so it was dropped.

## What remains

The profiles were taken on a busy machine, on builds a little before 26db54b.

| Gap to ad2855b | What the profile shows |
| --- | --- |
| 0.1 ms for any tablet, which is half again of a small one | It opens on a catch-up thread, and comes back. The excess is switches, futexes and tasks. ad2855b opened it on the connection's thread. |
| `big-rows`, 1.75 times | The store compresses rows, so the wave also pays to flush and unpack them. Deflate takes half again as long, for 1% fewer bytes. |
| `global` and `queue`, 1.3 to 1.8 times | Copying and comparing take 150 ms of a wave, against 13. Unpacking takes 42. |
| `folder-tree`, 1.4 times | Each of its 900 one-row lookups is shared, and so joined and left by each tablet. |
| Fieldline's wave, 1.1 to 1.25 times | Unpacking, finding blocks, and enrolment. It sends 7% fewer bytes. |

A first sync in the new scenarios also costs 15% to 45% more than in 5e751ae. That was not profiled.

In `encrypted-vault` an unrelated tablet waits 120 to 150 ms once in every run, against 18 in both releases. No thread computes for that long. The
suspect is a sync of the log that waits for the file system, such as behind the deletion of a merged run. That [proved wrong](what-compaction-costs.md): it is the pace of a busy node.

## Figures that had not been measured since ad2855b

These are of a3a1a41, on the same quiet machine and without TLS.

### Against the baseline

`bench --launch 3 --rate 2500 --backlog 2000000 --only ingest,wave`, alternately.

| Three voters, 3,000 tablets | d289c82 | Now |
| --- | --- | --- |
| Ingest, 1,000 changes/s | 157, 156, 155 | 188, 175, 170 |
| Servers' CPU for that backlog, s | 80.3, 80.5, 81.6 | 59.5, 59.6, 59.6 |
| Amplification, fresh | 4.78, 4.86, 4.82 | 1.07 in each |
| A night behind | 1.69, 1.69, 1.67 | 1.06 in each |
| Six nights behind | 3.32, 3.32, 3.27 | 1.08 in each |
| The wave on the wire, MB | 395, 395, 392 | 254, 254, 255 |
| Wave p50, ms | 8.4, 8.4, 8.1 | 13.0, 13.4, 13.8 |
| Wave p99, ms | 30.5, 23.8, 25.0 | 23.3, 23.8, 23.7 |
| Servers' CPU in the wave, s | 22.0, 22.4, 21.9 | 19.5, 20.7, 20.6 |
| Commit to tablet p99 in the wave, ms | 26.1, 25.9, 25.6 | 26.1, 26.2, 27.1 |
| The same with all connected, ms | 26.1, 25.5, 26.4 | 27.9, 27.0, 27.3 |

Ingest, once 14% slower than the baseline's, is 12% faster. The wave's p50 is 5 ms worse, and that was not profiled. `bucketsync-drill downloads` gives 1.000 for an
update-heavy bucket and 1.012 for a delete-heavy one, compacted or not.

### Compaction under tablets

`bench --launch 1 --shape global --only compaction --backlog 10000000 --rate 1000`, on eight cores, with other runs on the same disk.

| Commit to tablet p99 before, ms | During | After | Compaction, s |
| --- | --- | --- | --- |
| 29.6, 30.5, 31.9 | 48.4, 74.2, 64.3 | 29.8, 30.3, 30.1 | 4.85, 3.28, 3.15 |

That is twice the wait, against a target of 1.25 times. ad2855b had 1.07 times, with the disk to itself. [The cause](what-compaction-costs.md) is the unlink of the old runs.

### The hot bucket

`bucketsync-drill hot-bucket` ran once, at the lowest priority on a busy machine, in memory. 5,000 tablets paged through 20 million ops and 240 compactions, with no mismatch and no
restarted download. The checksums at 2,001 past checkpoints were unchanged. The first compaction took 143 MB of memory and turned 2,419 MB into 123. Its 0.6 million ops/s says little at
that priority, but is far below ad2855b's 7 million and the target of 2. Three tries on the quiet machine were stopped after 110 s with nothing printed, while the drill was still filling its store.
[A later entry](what-compaction-costs.md) has its speed.

### A huge transaction

`bench --launch 1 --tablets 143000 --only transaction --sample 0.001`, with Postgres on the same eight cores.

| First copy of 10.8 million rows, s | 5 million rows, from commit until served, s | Peak memory over the settled, MB |
| --- | --- | --- |
| 23.1, 23.8, 21.6 | 20.6, 21.2, 20.3 | 765, 778, 749 |

ad2855b copied in 10 to 12 s on all cores, and grew by 74 to 100 MB from 1.2 GB. A node now gives memory back when idle, and caches its row index past 8 million rows, so some of
the growth is caches that fill again. How much is not known. With 2.1 million rows of 4.5 million, one run each on a busy machine, it grew by 392 MB and 5e751ae by 195.
But it had settled at 127 MB against 535, so its peak was the lower one: about 510 MB against 790.
