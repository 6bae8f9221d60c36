# One node against PowerSync Service

## The question

The aims were 20 times its ingest, 50 times its first copy, 30 times its rows per CPU second in a wave and 30 times its
reconnects. They were set from figures taken with other data on another day, so both had to be run by one benchmark.

## How

- PowerSync Service 1.25.0 was built from its tag and run on Node 24 as one process, with telemetry off and its cap on
  connections raised. bucketsync was at `a7ddf12`. [Performance](../docs/performance.md) has the commands.
- Every run had a new source Postgres and empty storage. A server and its storage were pinned to four cores, and the
  source and the simulator to sixteen others. Four such runs went on at once. bucketsync alternated with the MongoDB
  runs on their cores, and the Postgres runs went on beside them.
- Other work on the machine was not pinned, and took a share of all cores. The load average is beside each run.
- Its first copy is timed from when its port opens, and ours from when the process starts. That favours it.
- Its storage ran with `fsync` on, as ours does. MongoDB had a cache of 4 GB, and Postgres 1 GB of buffers.
- Every run passed the same checks of checksums and rows, on both servers.

## Every run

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

## The misses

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

## What not to conclude

- Earlier measurements of the peer, with other data, gave 324 reconnects a second and 78 kB an idle tablet. Here its best
  were 189 and 133. These runs count its storage, and each tablet's buckets come through two lookups. Against 324, our
  5,535 would be 17 times and a miss.
- The wave has one write a second, to keep live checkpoints out of the figure. A rehearsal with 50 a second and a
  shorter night, at a load average of 160 to 185, gave it 3,900 rows per CPU second and us 48,000.
- One process of it is overloaded by this wave, so its waits say little. It scales by adding processes, which was not run.
