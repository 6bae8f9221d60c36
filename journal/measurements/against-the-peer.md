# One node against PowerSync Service

## The question

The aims were 20 times its ingest, 50 times its first copy, 30 times its rows per CPU second in a wave and 30 times its
reconnects. They were set from figures taken with other data on another day, so both had to be run by one benchmark.

They were compared three times. The first comparison missed three aims, and led to changes in ingest and in
[what a row costs](../decisions/load/what-a-row-costs.md). The second is the one in [the figures](figures-of-earlier-releases.md#against-powersync-service).

| Times the peer | First | Second | Second, larger | Aim |
| --- | --- | --- | --- | --- |
| Ingest | 19.6 | 28 | 33 | 20 |
| First copy | 37 | 42 | 77 | 50 |
| Rows per CPU second, night's wave | 9.4 | 14.5 | 16.5 | 30 |
| CPU for the same wave | 36 | 56 | 57 | |
| Rows per CPU second, single reader | 26 | 33 | | |
| Reconnects per CPU second | 47 | 55 | | 30 |

## The third comparison

PowerSync Service 1.25.0 ran as one process on Node 24, with telemetry off, and its storage's CPU and memory count as its own. One simulator played against it and a3a1a41, without TLS.
**The 32-core machine was overloaded, at load averages of 70 to 130,** and nothing was pinned. So trust the figures per CPU second more than the rates and waits. The peer's one process was saturated in both
rows of waits, which say only that. It sends every version of a row, 3.8 times as many rows as bucketsync does to the same tablets. No run found a wrong answer.

| What | PowerSync Service | Its storage | bucketsync | Times | Target |
| --- | --- | --- | --- | --- | --- |
| Ingest of 300,000 changes, changes/s | 4,890 (4,050–5,020) | Postgres | 131,000 (129,000–147,000) | 27 | 20 |
| The same, per CPU second | 4,130 (4,050–4,180) | Postgres | 102,000 (99,100–120,000) | 25 | |
| First copy of 227,000 rows, rows/s | 7,490 (6,280–8,120) | Postgres | 192,000 (181,000–266,000) | 26 | 50: **missed** |
| CPU seconds for a night's wave of 600 tablets | 43.0 (42.0–43.1) | MongoDB | 1.48 (1.36–1.51) | 29 | |
| Rows sent per CPU second in it | 13,200 (13,200–13,500) | MongoDB | 100,000 (98,000–109,000) | 7.6 | 30: **missed** |
| That wave's p99, ms | 35,700 (32,800–38,000) | MongoDB | 10.2 (10.0–10.9) | | |
| Commit to tablet p99, 200 tablets at 100 changes/s, ms | 4,420 (4,420–7,470) | MongoDB | 23 (20–25) | | |
| Reconnects per CPU second | 82 (69–83) | Postgres | 2,030 (1,730–2,120) | 25 | 30: **missed** |
| Memory for an idle tablet, kB | 156 (142–157) | Postgres | 15.0 (13.4–15.1) | 10 | under 12 kB: **missed** |

The commands are those of the second. Commit to tablet is `--only wave --night 1 --away-nights 1 --rate 100`. The servers alternated, except for reconnects and idle memory, where the peer's runs are from
the earlier set below, and did not wait for its memory to settle.

Every ratio but ingest's is well below ad2855b's. Part of that is real: [serving takes a quarter to a half more CPU](every-load-against-two-releases.md) than it did then. Part may be that our node had 32 threads of each
kind on a crowded machine, where before it had four cores. The two were not told apart.

An earlier set, half an hour before and on a slightly older build, shared its part of the machine with a build and tests, at load averages of 70 to 150. That starved the peer, so it was run again.

| Earlier set | Peer, MongoDB | Peer, Postgres | bucketsync |
| --- | --- | --- | --- |
| First copy, rows/s | 3,981; 2,214; 3,642 | 5,407; 5,315; 5,214 | 183,900; 120,600; 173,600 |
| Ingest, changes/s | 1,480; 1,045; 1,126 | 3,501; 3,129; 4,698 | 115,800; 65,000; 112,600 |
| Per CPU second | 1,949; 2,095; 1,974 | 4,431; 4,217; 4,319 | 99,300; 78,300; 112,800 |
| The wave's CPU, s | 52.3; 51.1; 53.1 | | 1.43; 1.63; 1.67 |
| Its p99, ms | 56,400; 88,600; 46,400 | | 54; 29; 23 |
| Commit to tablet p99 with 600 tablets, ms | 55,800; 34,900; 41,400 | | 25; 30; 47 |
| Reconnects per CPU second | 61; 54; 54 | 69; 82; 83 | 1,818; 1,758; 1,864 |
| Idle kB | 168; 198; 145 | 142; 156; 157 | −6.5; 9.2; 12.2 |

The negative figure is memory that the node was still giving back from the sync before. The benchmark now waits for that to end, which is why the later runs are higher.

## The second comparison

### How

The peer, its settings and the timing were as in the first, below. Each row used the storage that had won it then.

- Our first copy and backlog had been so short that start-up weighed on them, so each got a larger size, and so did the wave.
  All sizes were fixed before the first run.
- First copy and ingest are of `8f1b322`. The peer ran both sizes at once, on four cores each, with their sources on four more.
  Then we ran each alone, with the source and the writer on eight. That was done three times.
- The rest is of `1e996a6`. Three sets of four cores each alternated the two servers, and shared four more for sources and tablets.
- One simulator build played against both, and nothing in its request depends on the server. It sends `streams`, as current
  SDKs do, which we answer with terse lines. For the same rows to single readers we sent 9.9 MB and the peer 11.1.
- The machine was again not quiet. Builds at the lowest priority took 9 to 240 CPU seconds of the peer's cores in each of its
  ingest runs, and none in its other runs. Its slowest small backlog and its slowest large copy were in the round where they took most.
- Every run checked its checksums, and its sample's rows against Postgres. None found a wrong answer.
- Not in the tables: one rehearsal of ours at 3,000 tablets (584,000 rows/s and 204,000 changes/s), and one single-reader
  pair that a wrong flag stopped before its wave.

### Every run

Load is the lowest and highest load average of the 32 cores during the run.

| Tablets | Server | Load | First copy, s | rows/s | Ingest, changes/s | per CPU second | Behind the writer, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | Peer, Postgres | 14–28 | 18.00 | 12,647 | 7,306 | 4,690 | 39.34 |
| | | 13–55 | 18.18 | 12,518 | 6,095 | 3,946 | 47.12 |
| | | 18–35 | 19.14 | 11,892 | 7,120 | 3,987 | 40.14 |
| 3,000 | bucketsync | 18 | 0.43 | 523,812 | 202,208 | 95,543 | 0.03 |
| | | 15–17 | 0.43 | 523,888 | 207,588 | 112,784 | 0.03 |
| | | 23–24 | 0.49 | 465,589 | 162,409 | 79,157 | 0.03 |
| 20,000 | Peer, Postgres | 11–42 | 128.05 | 11,818 | 8,220 | 6,299 | 116.33 |
| | | 13–55 | 136.40 | 11,095 | 7,475 | 5,991 | 127.93 |
| | | 18–47 | 133.70 | 11,320 | 6,935 | 5,444 | 137.77 |
| 20,000 | bucketsync | 19–20 | 1.72 | 882,226 | 245,824 | 100,705 | 0.03 |
| | | 17–18 | 1.74 | 871,717 | 252,334 | 100,402 | 0.03 |
| | | 23–24 | 1.88 | 805,065 | 198,165 | 80,128 | 0.07 |

| Wave | Server | Load | Rows | CPU s | Rows per CPU second | p99, ms | MB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 600 | Peer, MongoDB | 24–71 | 575,397 | 37.71 | 15,258 | 13,107 | 69.5 |
| | | 21–23 | 575,346 | 33.56 | 17,144 | 10,420 | 69.5 |
| | | 29–56 | 575,397 | 35.81 | 16,068 | 11,993 | 69.4 |
| 600 | bucketsync | 62–70 | 149,161 | 0.71 | 210,086 | 22 | 22.1 |
| | | 22–23 | 149,161 | 0.64 | 233,064 | 22 | 22.1 |
| | | 61–65 | 149,161 | 0.64 | 233,064 | 25 | 22.1 |
| 1,500 | Peer, MongoDB | 24–71 | 1,444,972 | 88.30 | 16,364 | 23,593 | 178.6 |
| | | 20–24 | 1,444,972 | 93.39 | 15,472 | 26,739 | 178.4 |
| | | 17–61 | 1,445,038 | 95.99 | 15,054 | 27,787 | 178.3 |
| 1,500 | bucketsync | 23–33 | 420,246 | 1.65 | 254,695 | 6 | 62.2 |
| | | 19–22 | 420,246 | 1.81 | 232,180 | 7 | 62.2 |
| | | 62–70 | 420,246 | 1.64 | 256,248 | 17 | 62.2 |
| Single reader | Peer, MongoDB | 29–52 | 66,300 | 12.60 | 5,262 | 1,982 | 11.1 |
| | | 25–34 | 66,300 | 15.07 | 4,399 | 3,670 | 11.1 |
| | | 11–20 | 66,300 | 11.84 | 5,600 | 877 | 11.1 |
| Single reader | bucketsync | 55–56 | 66,300 | 0.38 | 174,474 | 31 | 9.9 |
| | | 21–25 | 66,300 | 0.54 | 122,778 | 12 | 9.9 |
| | | 9–11 | 66,300 | 0.37 | 179,189 | 10 | 9.9 |

| Server | Load | Reconnects per CPU second | Idle kB |
| --- | --- | --- | --- |
| Peer, Postgres | 23–71 | 99 | 156.6 |
| | 17–27 | 106 | 162.3 |
| | 39–70 | 127 | 164.9 |
| Peer, MongoDB | 23–58 | 102 | 130.5 |
| | 17–30 | 84 | 132.8 |
| | 39–70 | 76 | 133.4 |
| bucketsync | 23 | 5,650 | 8.0 |
| | 27–30 | 5,899 | 8.1 |
| | 35–37 | 6,304 | 7.2 |

### The misses

- **The small first copy, 42 times.** The two sizes fit 1.0 µs a row and 0.2 s besides. Fifty times would allow 0.36 s, and it takes
  0.43. Our clock starts with the process and the peer's when its port opens, some seconds later. The large copy, at 77 times, still
  lasts under 2 s.
- **Rows per CPU second, 14.5 and 16.5 times.** The cause has not changed: 74% and 71% of the peer's rows are ones that we need not send.
  Thirty times would allow the small wave 0.31 s, and it costs 0.64. [A profile](../decisions/load/what-a-row-costs.md#results) of an earlier run, of 0.73 s, found 0.2 s in
  timers and the night's last flush, 0.13 s in deflate, and the rest flat. Two and a half times the tablets, at the same rate
  of arrival, barely moved the ratio.

### What not to conclude

- Our ingest ended within 0.08 s of the writer, whose eight cores were full, so those rates are the writer's. Three more runs of
  the million gave it twelve cores, at a load of 9. It wrote 303,000 to 338,000 changes/s, and we took 235,000, 246,000 and 264,000.
  So our own limit is hardly higher. Those runs copied 992,000, 1,008,000 and 917,000 rows/s, and have no peer run beside them.
- For the million we used 2.4 to 2.5 cores and the peer 1.3. Per CPU second the medians give 17 times, and 24 for the small backlog.
- Our slowest ingest against its fastest is 22 times at the small size and 24 at the large.
- Single readers cost us about 0.4 s, and one run cost 0.54. That run is 23 times the peer's median.
- The first comparison's cautions still hold. Against 324 reconnects a second, our 5,900 would be 18 times.

## The first comparison

### How

- PowerSync Service 1.25.0 was built from its tag and run on Node 24 as one process, with telemetry off and its cap on
  connections raised. bucketsync was at `a7ddf12`. The commands were those of the smaller sizes,
  with `idle`, `reconnect` and `ingest` in one run.
- Every run had a new source Postgres and empty storage. A server and its storage were pinned to four cores, and the
  source and the simulator to sixteen others. Four such runs went on at once. bucketsync alternated with the MongoDB
  runs on their cores, and the Postgres runs went on beside them.
- Other work on the machine was not pinned, and took a share of all cores. The load average is beside each run.
- Its first copy is timed from when its port opens, and ours from when the process starts. That favours it.
- Its storage ran with `fsync` on, as ours does. MongoDB had a cache of 4 GB, and Postgres 1 GB of buffers.
- Every run passed the same checks of checksums and rows, on both servers.

### Every run

3,000 tablets:

| Server | Load | First copy, rows/s | Ingest, changes/s | per CPU second | Reconnects per CPU second | Idle kB |
| --- | --- | --- | --- | --- | --- | --- |
| Peer, MongoDB | 31 | 8,343 | 2,723 | 2,383 | 68 | 133 |
| | 63 | 7,376 | 3,744 | 3,134 | 92 | 138 |
| | 79 | 8,933 | 4,624 | 3,622 | 74 | 136 |
| Peer, Postgres | 29 | 11,189 | 5,129 | 4,711 | 101 | 145 |
| | 63 | 9,167 | 5,505 | 4,969 | 132 | 152 |
| | 86 | 10,877 | 7,267 | 6,069 | 118 | 146 |
| bucketsync | 72 | 400,900 | 70,861 | 57,805 | 4,934 | 8.6 |
| | 85 | 407,240 | 108,040 | 84,035 | 5,817 | 8.3 |
| | 30 | 458,630 | 196,480 | 86,209 | 5,535 | 9.1 |

Waves:

| Server | Night's wave: rows | CPU s | p99, s | Load | Single reader: CPU s for 66,299 rows | Load |
| --- | --- | --- | --- | --- | --- | --- |
| Peer, MongoDB | 575,000 | 35.7, 45.4, 40.8 | 12, 26, 21 | 25, 28, 64 | 13.1, 13.6, 12.3 | 17, 67, 41 |
| Peer, Postgres | 576,000 | 115, 230, 107 | 43, 95, 39 | 25, 47, 58 | 40.5, 43.3, 39.1 | 17, 60, 81 |
| bucketsync | 149,000 | 1.13, 1.13, 1.02 | 0.028, 0.028, 0.020 | 25, 48, 65 | 0.53, 0.51, 0.49 | 17, 59, 37 |

In the second wave on Postgres storage, 161 connections failed and were tried again.

### The misses

- **Ingest, 19.6 times.** Our three runs span a factor of 2.8 and follow the machine's load: we want several cores for two
  seconds, and it wants one for a minute. The one pair at a load of 30 gives 38 times, and we had then caught up with the
  writer. Per CPU second, which load disturbs less, the medians give 17 times.
- **First copy, 37 times.** Our whole copy takes 0.56 s, with the process's start, an election and a new slot in it. A
  larger one, on a quiet machine and all of its cores, runs at 520,000 rows/s, which would still be only 48 times. The
  aim also assumed 5,600 rows/s of the peer, and it does nearly twice that here, where over half of the rows are small
  lookup rows.
- **Rows per CPU second, 9.4 times.** The peer sends each of a night's versions of a row and we send the last, so the
  measure credits it with 426,000 rows that no tablet needed, and charges us for reading past them. For the same tablets
  brought to the same state, it spends 36 times our CPU. Where both send exactly the same rows, to single readers, it is
  26 times. Work-order buckets have five rows, so lines and connections weigh more than rows on both sides.

### What not to conclude

- Earlier measurements of the peer, with other data, gave 324 reconnects a second and 78 kB an idle tablet. Here its best
  were 189 and 133. These runs count its storage, and each tablet's buckets come through two lookups. Against 324, our
  5,535 would be 17 times and a miss.
- The wave has one write a second, to keep live checkpoints out of the figure. A rehearsal with 50 a second and a
  shorter night, at a load average of 160 to 185, gave it 3,900 rows per CPU second and us 48,000.
- One process of it is overloaded by this wave, so its waits say little. It scales by adding processes, which was not run.
