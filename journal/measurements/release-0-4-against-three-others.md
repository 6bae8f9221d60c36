# Release 0.4 against three others

The main job was timed against the last release, against the classic scheme, and against the peer. [Performance](../../docs/performance.md) has the medians, and this has every run, in order.
The machines are 32-core AMD EPYC virtual machines. One simulator, the newer build's, drove both sides of each comparison, on seeds that no work had been tuned to.

## Against 0.3.0

### One node's share

fd7b372 and 146fdf0c took turns at `share --only wave,herd --seconds 6 --seed 407`, on 20 cores of a machine that ran only this and [the pairs below](#fieldlines-cpu). Those began with each run, on the other 12 cores, and may have
reached into its timed parts. The machine waited under 3 s for its host in any run. No run had a refusal or a wrong row.

| | fd7b372 | 146fdf0c |
| --- | --- | --- |
| Wave p50, ms | 37; 37; 36 | 35; 34; 34 |
| Wave p99, ms | 65; 68; 68 | 60; 60; 45 |
| Commit to tablet p99 in it, ms | 122; 109; 96 | 114; 110; 107 |
| With all connected | 85; 84; 82 | 98; 106; 104 |
| In the herd | 1,434 in each | 1,335 in each |
| Millicores at the wave's end | 896; 881; 859 | 718; 699; 720 |
| Memory in the wave, MB | 417; 430; 437 | 485; 490; 488 |
| In the herd | 506; 519; 523 | 566; 574; 564 |
| Cold tablets a second | 1,193; 1,186; 1,273 | 1,317; 1,501; 1,471 |
| A cold tablet, µs, whose floor is 505 to 536 | 1,617; 1,622; 1,516 | 1,463; 1,296; 1,302 |
| A live update, µs | 46.8; 48.5; 40.6 | 36.7; 34.3; 31.8 |
| A change on a replica, µs | 5.61; 5.31; 5.74 | 2.78; 2.94; 4.51 |
| On the leader | 27.5; 16.2; 27.5 | 15.8; 15.0; 13.7 |
| First copy, s | 14.8; 14.3; 13.8 | 11.6; 12.2; 11.9 |
| Eight cores: cold tablets a second | 4,555; 4,648; 4,275 | 4,578; 4,443; 4,379 |
| Their µs each | 1,624; 1,588; 1,723 | 1,547; 1,534; 1,526 |

The last two rows had the whole machine, with `--voters 1 --cores 8 --only herd --replica-builds`, behind a voter of fd7b372. **Eight cores finish no more than they did.** A tablet costs them 6% less, but they keep under seven cores busy,
and we have not found what they wait for.

Six seconds are too few to judge a change's cost: fd7b372's leader swings from 16 to 28 µs, probably by whether a merge falls inside them. [Ten-second runs](../decisions/load/profile-guided-builds.md#on-a-quiet-machine) of 3a8d3005 never had a replica under 3 µs.

### Fieldline's CPU

Runs in turn had varied too much to show 5%. So both builds ran at once, on six cores each, and swapped cores each time. The command was
`bench --launch N --only ingest,wave --backlog 1000000 --away-nights 1 --wave-seconds 4 --steady-seconds 2`, on seeds 411 to 416.

| CPU s | fd7b372 | 146fdf0c |
| --- | --- | --- |
| One node: ingest | 9.41; 10.49; 10.82; 9.96; 9.66; 10.45 | 9.56; 10.61; 10.96; 9.78; 10.47; 9.77 |
| The wave | 5.65; 5.39; 5.91; 5.39; 5.28; 5.52 | 5.37; 4.73; 5.43; 4.62; 4.89; 4.91 |
| Three voters: ingest | 19.6; 24.6; 20.3; 21.3; 18.8; 21.0 | 17.5; 21.2; 18.9; 18.7; 18.0; 18.7 |
| The wave | 10.21; 8.80; 9.00; 8.33; 9.69; 9.48 | 10.22; 8.37; 8.44; 8.21; 8.94; 8.37 |

With three voters, Postgres and the tablets on six cores, the wave's p99 was 360 to 450 ms for both. With one node it was 13 to 24.

### Past capacity, and beside a compaction

fd7b372 and 01b638bb took turns on a machine that ran nothing else. The two loads ran side by side, on 16 cores each and one disk. No run had a refusal or a wrong row.

`bench --launch 1 --tablets 6000 --only overload --away-nights 1 --seed 406`, with the node on two cores. Its capacity, with 64 tablets at a time, came out at 1,340, 1,336 and 1,409 a second for fd7b372, and 1,254, 1,377 and 1,087 for 01b638bb.

| Arrivals, over capacity | Finished a second: fd7b372 | 01b638bb | Wave p99, ms: fd7b372 | 01b638bb | Commit p99, ms: fd7b372 | 01b638bb |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 669; 669; 704 | 626; 690; 543 | 54; 51; 50 | 40; 40; 37 | 112; 115; 119 | 123; 117; 119 |
| 1 | 1,367; 1,334; 1,410 | 1,269; 1,378; 1,094 | 102; 82; 99 | 77; 66; 51 | 139; 137; 143 | 124; 123; 123 |
| 2 | 1,703; 1,466; 1,466 | 1,442; 1,696; 1,568 | 1,524; 2,130; 2,212 | 1,843; 1,909; 1,442 | 1,409; 1,466; 1,401 | 1,270; 1,294; 1,360 |
| 5 | 1,765; 1,581; 1,489 | 1,433; 2,047; 1,984 | 2,802; 3,539; 3,670 | 3,703; 2,621; 2,392 | 737; 1,294; 1,262 | 1,270; 569; 619 |
| 10 | 2,235; 1,905; 1,746 | 1,902; 2,235; 1,953 | 2,982; 3,260; 3,408 | 3,310; 2,802; 3,113 | 868; 1,090; 1,114 | 1,180; 700; 987 |

`share --only compaction --seed 405` gave 1.37, 3.04 and 2.08 times the usual wait for fd7b372, and 1.035, 1.029 and 1.035 for 01b638bb.

`bucketsync-drill hot-bucket` ran once, on a5220599 and a busy machine. It compacted 2,437 MB to 123 in 6.4 s. Then 5,000 tablets finished in 569 s, through 71 compactions, with no mismatch or restarted download.

## Against classic compaction

d289c82 and 3a8d3005 took turns on a machine that ran nothing else. The two loads ran side by side, on 16 cores each and one disk. The machine waited for its host's CPUs for 68, 0.4 and 5 s in d289c82's runs, and for 0.4, 9 and 13 s
in ours. So d289c82's first run is no fair one. No run found a wrong row.

`bench --launch 1 --no-tls --tablets 15000 --only wave --away-nights 1 --cold --wave-seconds 30 --steady-seconds 3 --seed 402`, with the node on two cores:

| | d289c82 | 3a8d3005 |
| --- | --- | --- |
| Wave p50, ms | 10.7; 8.6; 8.8 | 5.4; 5.7; 6.2 |
| Wave p99, ms | 1,090; 451; 393 | 24.5; 25.0; 34.8 |
| The longest wait, ms | 1,294; 483; 778 | 54; 46; 81 |
| Commit to tablet p99 in the wave, ms | 90; 42; 46 | 109; 106; 123 |
| The same with all connected, ms | 49; 45; 69 | 61; 52; 63 |
| The wave's CPU, s | 38.1; 31.4; 32.6 | 28.5; 29.7; 31.5 |
| Its MB on the wire | 1,580; 1,517; 1,538 | 1,006; 1,007; 1,007 |
| Its MB from the disk | 373; 403; 343 | 109; 178; 31 |
| Memory, MB | 612; 596; 579 | 622; 610; 615 |
| First copy, s | 14.1; 7.4; 7.2 | 3.8; 4.8; 6.2 |

`bench --launch 3 --no-tls --rate 2500 --backlog 2000000 --only ingest,wave --seed 401`:

| | d289c82 | 3a8d3005 |
| --- | --- | --- |
| Wave p50, ms | 9.9; 7.6; 9.1 | 13.3; 13.5; 16.1 |
| Wave p99, ms | 27.3; 26.6; 27.0 | 23.6; 23.8; 27.9 |
| Commit to tablet p99 in the wave, ms | 27.9; 26.4; 28.9 | 29.6; 30.0; 34.1 |
| The wave's CPU, s | 24.9; 18.8; 23.0 | 18.9; 19.7; 27.6 |
| Its MB on the wire | 397; 397; 399 | 256; 256; 256 |
| Amplification, fresh | 4.78; 4.77; 4.76 | 1.07 in each |
| A night behind | 1.69; 1.70; 1.70 | 1.06 in each |
| Six nights behind | 3.34; 3.35; 3.33 | 1.08 in each |
| Memory, MB | 2,780; 2,753; 2,806 | 846; 841; 829 |
| Ingest, 1,000 changes/s | 83; 133; 137 | 175; 160; 144 |
| Behind the writer at its end, s | 7.3; 3.6; 2.6 | 0.04; 0.83; 0.07 |
| Its CPU, s | 122; 76; 77 | 46; 46; 58 |
| First copy, s | 1.81; 0.97; 0.95 | 1.25; 1.36; 1.63 |

The gain in the main job shows only where a node is cold and has work to do. There, commits reach tablets later than they did. On idle nodes the median is still 4 ms worse, and a small first copy is slower.
These runs came before [laps were confined to busy nodes](../decisions/load/laps-only-when-busy.md).

## Against PowerSync Service

### How

PowerSync Service was built from its tag v1.32.4, with its Rust addon, and ran on Node.js 24.16 in a network namespace with only loopback. Our copy lacked one package that only its repository's own checks use, and one `!` became `Infallible`
for our older compiler. bucketsync was 3a8d3005.

**The plan was a quiet machine, and the peer could not be brought to one.** So each server, with its storage, had the same four cores to itself on a busy one, in turn. The source and the simulator shared the other 28 with builds and
tests, at load averages of 18 to 98. The disk and the memory's bandwidth were shared too.

| Its setting | |
| --- | --- |
| Process | `start -r unified`, `NODE_ENV=production`, a heap of 8 GB, logging at `warn`, telemetry off, 10,000 connections |
| MongoDB 7.0 | One member, a cache of 4 GB, `replication_batch_size: large` |
| Postgres 15 | 1 GB of buffers, `fsync` on |
| Not used | `rust_evaluation`, which is only for MongoDB sources; object storage; more processes; its compaction job |

Its first copy is timed from when its port opens, and ours from when the process starts. Every run has new data, of seed 403, and checked its checksums and its sample's rows against Postgres. None found a wrong answer.

| Rows | `bucketsync-fleet load` | `FLEET_RULES` | `bucketsync-fleet bench --url … --pid …` |
| --- | --- | --- | --- |
| The wave | `--tablets 600` | `streams` | `--only wave --night 1000 --away-nights 1 --rate 1 --steady-seconds 1` |
| Commit to tablet | `--tablets 200` | `streams` | `--only wave --night 1 --away-nights 1 --rate 100` |
| The others | `--tablets 3000` | `buckets` | `--only idle,reconnect,ingest --backlog 300000` |

### Which storage

Each ran once, side by side and unpinned, at load averages of 90 to 180. Their wave has a whole night of 2,900 changes. A second figure is of a run on two cores of its own.

| | First copy, rows/s | Ingest, changes/s | Reconnects per CPU second | Idle kB | The wave's CPU, s | Commit to tablet p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| MongoDB, version 4 | 2,860; 5,260 | 2,450; 2,150 | 57.5; 53.6 | 141; 144 | 85.4 | 23,500 |
| The same, with Sync Streams | 2,680 | 1,440 | 54.0 | 145 | 78.8 | 7,570 |
| MongoDB, version 2 | 3,580; 6,330 | 3,000; 3,380 | 67.7; 57.1 | 126; 111 | 95.5 | 14,600 |
| Postgres | 5,590; 7,760 | 3,490; 5,560 | 88.6; 101 | 156; 131 | 542 | 14,700 |
| bucketsync | 113,000 | 90,500 | 2,030 | 8.38 | 1.29 | 18.9 |

So Postgres got the copy, ingest and reconnects, and MongoDB's version 4 with Sync Streams got the waves. Idle memory came from the same runs as reconnects, though MongoDB's version 2 takes 15 to 20% less. The first round had the busiest machine for its waves.

### Every run

| | PowerSync Service | bucketsync |
| --- | --- | --- |
| A wave of 600 tablets, p99 in ms | 19,900; 8,590; 12,500 | 18.9; 5.44; 7.97 |
| Its CPU seconds | 39.5; 38.9; 40.5 | 1.19; 1.44; 1.47 |
| Rows sent per CPU second in it | 14,400; 14,600; 14,000 | 124,000; 103,000; 100,000 |
| Commit to tablet p99, 200 tablets at 100 changes/s, ms | 2,620; 504; 598 | 29.6; 10.4; 10.8 |
| Ingest of 300,000 changes, changes/s | 6,590; 5,220; 4,860 | 208,000; 137,000; 163,000 |
| The same, per CPU second | 5,080; 5,040; 4,230 | 116,000; 103,000; 117,000 |
| First copy of 228,000 rows, rows/s | 7,720; 7,310; 12,100 | 224,000; 169,000; 162,000 |
| Reconnects per CPU second | 98.6; 108; 90.3 | 2,860; 2,580; 2,670 |
| Memory for an idle tablet, kB | 151; 164; 165 | 9.21; 10.5; 10.3 |
| The wave's p50, ms | 17,700; 7,630; 12,100 | 7.04; 3.44; 3.50 |
| Its rows | 567,000; 567,000; 567,000 | 147,000; 147,000; 147,000 |
| Its MB | 62.5; 62.3; 62.4 | 22.8; 22.8; 22.8 |
| Cores with 200 tablets | 1.44; 1.71; 1.66 | 0.07; 0.08; 0.08 |
| Behind the backlog's writer, s | 44.1; 56.2; 59.8 | 0.14; 0.76; 0.14 |

### The misses

- **Rows per CPU second** credits the peer with every overwritten version that it sends, [as before](against-the-peer.md#the-misses).
- **The first copy** lasts about a second, with the process's start and an election in it. ad2855b took 0.43 s on four cores. No larger copy was run against this version.
- **Reconnects** cost us twice what they cost ad2855b, which made 5,900 for a CPU second. [The third comparison](against-the-peer.md#the-third-comparison) guessed that 32 threads of each kind were part of that. Four cores won back less than a third of it.

### The stock SDK

These were not pinned. The peer had MongoDB's version 4. Over mobile links, by `npm run benchmark:links -w testing/sdk`, the load average was 130 to 220.

| What | Link | Transport | Server | Seconds | kB | Every run |
| --- | --- | --- | --- | --- | --- | --- |
| Catch-up | 2 Mbit/s, 150 ms, 1% loss | http | bucketsync | 0.84 | 38.25 | 0.82, 0.84, 0.92, 0.94, 0.81 |
| Catch-up | 2 Mbit/s, 150 ms, 1% loss | http | peer | 1.59 | 216.49 | 1.79, 1.75, 1.52, 1.48, 1.59 |
| Catch-up | 2 Mbit/s, 150 ms, 1% loss | web-socket | bucketsync | 1.46 | 42.70 | 1.27, 1.46, 1.52, 1.22, 1.72 |
| Catch-up | 2 Mbit/s, 150 ms, 1% loss | web-socket | peer | 2.42 | 305.71 | 2.42, 2.85, 2.44, 2.10, 2.24 |
| Catch-up | 20 Mbit/s, 40 ms | http | bucketsync | 0.39 | 41.46 | 0.34, 0.59, 0.27, 0.43, 0.39 |
| Catch-up | 20 Mbit/s, 40 ms | http | peer | 0.92 | 215.29 | 0.92, 0.94, 0.56, 0.84, 1.07 |
| Catch-up | 20 Mbit/s, 40 ms | web-socket | bucketsync | 0.69 | 47.19 | 0.54, 0.74, 0.57, 0.69, 0.80 |
| Catch-up | 20 Mbit/s, 40 ms | web-socket | peer | 0.86 | 301.28 | 0.87, 0.86, 0.85, 0.84, 0.92 |
| Catch-up | 400 kbit/s, 400 ms | http | bucketsync | 1.90 | 36.91 | 1.94, 1.92, 1.90, 1.80, 1.83 |
| Catch-up | 400 kbit/s, 400 ms | http | peer | 5.44 | 215.35 | 5.44, 5.47, 5.43, 5.36, 5.45 |
| Catch-up | 400 kbit/s, 400 ms | web-socket | bucketsync | 3.43 | 40.43 | 3.46, 3.44, 3.43, 3.36, 3.25 |
| Catch-up | 400 kbit/s, 400 ms | web-socket | peer | 7.57 | 301.39 | 7.73, 7.57, 7.40, 7.51, 7.72 |
| First sync of 10000 rows | 2 Mbit/s, 150 ms, 1% loss | http | bucketsync | 5.60 | 1233.92 | 6.14, 5.55, 5.60 |
| First sync of 10000 rows | 2 Mbit/s, 150 ms, 1% loss | http | peer | 6.82 | 1515.88 | 6.84, 6.82, 6.66 |
| First sync of 10000 rows | 2 Mbit/s, 150 ms, 1% loss | web-socket | bucketsync | 5.74 | 1232.71 | 6.51, 5.64, 5.74 |
| First sync of 10000 rows | 2 Mbit/s, 150 ms, 1% loss | web-socket | peer | 8.15 | 1773.49 | 8.24, 8.15, 8.01 |
| First sync of 10000 rows | 20 Mbit/s, 40 ms | http | bucketsync | 1.08 | 1215.97 | 1.70, 1.21, 0.97, 1.08, 0.95 |
| First sync of 10000 rows | 20 Mbit/s, 40 ms | http | peer | 1.31 | 1502.54 | 1.49, 1.35, 1.22, 1.28, 1.31 |
| First sync of 10000 rows | 20 Mbit/s, 40 ms | web-socket | bucketsync | 1.05 | 1220.33 | 1.29, 1.10, 1.05, 1.04, 0.92 |
| First sync of 10000 rows | 20 Mbit/s, 40 ms | web-socket | peer | 1.56 | 1750.97 | 1.72, 1.60, 1.56, 1.39, 1.49 |
| First sync of 10000 rows | 400 kbit/s, 400 ms | http | bucketsync | 26.82 | 1217.31 | 26.82 |
| First sync of 10000 rows | 400 kbit/s, 400 ms | http | peer | 32.55 | 1502.42 | 32.55 |
| First sync of 10000 rows | 400 kbit/s, 400 ms | web-socket | bucketsync | 27.36 | 1220.82 | 27.36 |
| First sync of 10000 rows | 400 kbit/s, 400 ms | web-socket | peer | 38.71 | 1751.14 | 38.71 |
| First sync | 2 Mbit/s, 150 ms, 1% loss | http | bucketsync | 1.04 | 55.94 | 0.85, 1.56, 1.04, 1.06, 0.73 |
| First sync | 2 Mbit/s, 150 ms, 1% loss | http | peer | 1.12 | 71.95 | 1.40, 1.77, 1.03, 1.12, 0.78 |
| First sync | 2 Mbit/s, 150 ms, 1% loss | web-socket | bucketsync | 1.54 | 59.89 | 1.54, 1.95, 1.55, 1.33, 1.26 |
| First sync | 2 Mbit/s, 150 ms, 1% loss | web-socket | peer | 1.69 | 83.13 | 2.31, 1.97, 1.57, 1.69, 1.46 |
| First sync | 20 Mbit/s, 40 ms | http | bucketsync | 0.45 | 63.54 | 0.33, 0.56, 0.61, 0.30, 0.45 |
| First sync | 20 Mbit/s, 40 ms | http | peer | 0.84 | 70.82 | 0.75, 1.45, 1.66, 0.84, 0.50 |
| First sync | 20 Mbit/s, 40 ms | web-socket | bucketsync | 0.62 | 69.72 | 0.53, 0.87, 0.40, 0.62, 0.73 |
| First sync | 20 Mbit/s, 40 ms | web-socket | peer | 0.91 | 82.45 | 0.75, 1.46, 1.65, 0.67, 0.91 |
| First sync | 400 kbit/s, 400 ms | http | bucketsync | 2.16 | 55.97 | 2.25, 2.18, 2.16, 2.14, 2.16 |
| First sync | 400 kbit/s, 400 ms | http | peer | 2.50 | 70.56 | 3.25, 2.52, 2.50, 2.50, 2.48 |
| First sync | 400 kbit/s, 400 ms | web-socket | bucketsync | 3.57 | 59.14 | 3.92, 3.68, 3.57, 3.57, 3.57 |
| First sync | 400 kbit/s, 400 ms | web-socket | peer | 4.08 | 82.40 | 4.20, 4.11, 4.08, 3.98, 3.98 |
| Reconnect | 2 Mbit/s, 150 ms, 1% loss | http | bucketsync | 0.36 | 2.45 | 0.40, 0.36, 0.37, 0.35, 0.36 |
| Reconnect | 2 Mbit/s, 150 ms, 1% loss | http | peer | 0.42 | 2.61 | 0.42, 0.44, 0.38, 0.49, 0.40 |
| Reconnect | 2 Mbit/s, 150 ms, 1% loss | web-socket | bucketsync | 0.52 | 2.54 | 0.55, 0.53, 0.52, 0.50, 0.52 |
| Reconnect | 2 Mbit/s, 150 ms, 1% loss | web-socket | peer | 0.58 | 2.80 | 0.58, 0.58, 1.25, 0.56, 0.53 |
| Reconnect | 20 Mbit/s, 40 ms | http | bucketsync | 0.13 | 2.66 | 0.13, 0.15, 0.12, 0.13, 0.16 |
| Reconnect | 20 Mbit/s, 40 ms | http | peer | 0.19 | 2.61 | 0.16, 0.22, 0.17, 0.21, 0.19 |
| Reconnect | 20 Mbit/s, 40 ms | web-socket | bucketsync | 0.17 | 2.80 | 0.16, 0.22, 0.16, 0.22, 0.17 |
| Reconnect | 20 Mbit/s, 40 ms | web-socket | peer | 0.24 | 2.70 | 0.27, 0.22, 0.28, 0.24, 0.20 |
| Reconnect | 400 kbit/s, 400 ms | http | bucketsync | 0.98 | 2.45 | 1.07, 1.04, 0.98, 0.97, 0.97 |
| Reconnect | 400 kbit/s, 400 ms | http | peer | 1.02 | 2.66 | 1.00, 1.02, 1.00, 1.03, 1.02 |
| Reconnect | 400 kbit/s, 400 ms | web-socket | bucketsync | 1.39 | 2.57 | 1.41, 1.42, 1.39, 1.39, 1.38 |
| Reconnect | 400 kbit/s, 400 ms | web-socket | peer | 1.43 | 2.80 | 1.42, 1.44, 1.43, 1.43, 1.41 |

Over loopback, by `CLIENTS='node 1.1.1 over' npm run benchmark -w testing/sdk`, it was about 35 to 130.

| What | Client | Server | Seconds | Device CPU | Every run |
| --- | --- | --- | --- | --- | --- |
| 1,000 buckets of 5 rows | node 1.1.1 over HTTP | bucketsync | 1.84 | 1.34 | 1.94, 1.84, 1.44 |
| 1,000 buckets of 5 rows | node 1.1.1 over HTTP | peer | 2.34 | 1.62 | 2.56, 2.34, 1.67 |
| 1,000 buckets of 5 rows | node 1.1.1 over WebSocket | bucketsync | 2.34 | 1.53 | 2.34, 2.21, 2.47 |
| 1,000 buckets of 5 rows | node 1.1.1 over WebSocket | peer | 2.98 | 1.56 | 3.44, 2.51, 2.98 |
| 40 buckets of 10 rows | node 1.1.1 over HTTP | bucketsync | 0.08 | 0.11 | 0.08, 0.08, 0.13 |
| 40 buckets of 10 rows | node 1.1.1 over HTTP | peer | 0.13 | 0.11 | 0.13, 0.13, 0.15 |
| 40 buckets of 10 rows | node 1.1.1 over WebSocket | bucketsync | 0.09 | 0.12 | 0.08, 0.10, 0.09 |
| 40 buckets of 10 rows | node 1.1.1 over WebSocket | peer | 0.14 | 0.14 | 0.11, 0.19, 0.14 |
| Catch-up | node 1.1.1 over HTTP | bucketsync | 6.97 | 3.86 | 7.12, 6.97, 4.91 |
| Catch-up | node 1.1.1 over HTTP | peer | 44.18 | 27.82 | 52.38, 44.18, 31.83 |
| Catch-up | node 1.1.1 over WebSocket | bucketsync | 5.17 | 4.05 | 5.17, 6.20, 3.97 |
| Catch-up | node 1.1.1 over WebSocket | peer | 28.18 | 17.55 | 28.18, 37.02, 20.96 |
| First sync | node 1.1.1 over HTTP | bucketsync | 6.91 | 6.09 | 6.91, 8.68, 4.68 |
| First sync | node 1.1.1 over HTTP | peer | 36.79 | 43.98 | 36.79, 54.74, 36.69 |
| First sync | node 1.1.1 over WebSocket | bucketsync | 4.09 | 5.73 | 8.78, 4.09, 4.06 |
| First sync | node 1.1.1 over WebSocket | peer | 26.83 | 25.02 | 49.63, 26.83, 25.55 |
| From a snapshot | node 1.1.1 over HTTP | bucketsync | 1.24 | 1.46 | 1.66, 1.04, 1.24 |
| From a snapshot | node 1.1.1 over WebSocket | bucketsync | 1.00 | 1.30 | 1.00, 1.11, 0.92 |
