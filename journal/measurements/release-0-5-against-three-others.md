# Release 0.5 against three others

The main job was timed against the last release, against the classic scheme and against the peer, and the bulk jobs were timed alone. [Performance](../../docs/performance.md) has the medians, and this has every run, in order.
The machines are 32-core AMD EPYC virtual machines that ran nothing else, except for the peer's. The seeds were new, and the builds took turns.

## Against 0.4.1

The command was `share --only wave,herd,reconnect --seconds 6`. 944ae9f6's simulator drove both, in turn, with the whole machine. Postgres 15, seeds 551 to 553. All six exited 0, with 0 wrong answers, and 0 refusals in the wave and the herd.

| | 722acd5b | 944ae9f6 |
| --- | --- | --- |
| Wave p50, ms | 34.6; 36.4; 36.6 | 34.8; 33.8; 33.8 |
| Wave p99, ms | 55.8; 58.9; 63.0 | 45.8; 45.1; 45.1 |
| Commit to tablet p99 in it, ms | 111; 115; 111 | 50.4; 47.4; 39.9 |
| With all connected | 104; 106; 97.8 | 41.7; 51.5; 41.7 |
| In the herd | 1,343; 1,335; 1,335 | 242; 237; 238 |
| Herd p50, ms | 5,439; 5,308; 4,391 | 4,686; 3,817; 4,260 |
| Herd p99, ms | 6,488; 6,455; 5,472 | 5,177; 4,096; 4,424 |
| Millicores at the wave's end (floor 179 to 200) | 733; 769; 771 | 753; 654; 688 |
| Memory in the wave, MB | 497; 481; 490 | 483; 491; 469 |
| In the herd | 573; 561; 549 | 580; 563; 569 |
| With all connected | 491; 521; 502 | 503; 512; 477 |
| Cold tablets a second | 1,295; 1,302; 1,425 | 1,501; 1,666; 1,607 |
| A cold tablet, µs (floor 455 to 497) | 1,471; 1,468; 1,332 | 1,276; 1,157; 1,184 |
| Reconnects a second | 2,813; 2,718; 2,811 | 2,745; 3,026; 2,621 |
| A reconnect, µs (floor 227 to 236) | 573; 597; 575 | 587; 522; 619 |
| A live update, µs (floor 7.3 to 8.8) | 30.9; 32.6; 36.1 | 27.5; 31.2; 32.6 |
| A change on a replica, µs (floor 0.9 to 1.0) | 2.93; 2.93; 3.54 | 5.48; 4.37; 5.07 |
| On the leader | 13.1; 17.3; 14.3 | 15.8; 26.8; 15.8 |
| First copy, s | 10.7; 11.0; 10.9 | 11.7; 12.3; 11.5 |
| Simulator's delay p99 in the wave, ms | 4.19; 3.07; 3.92 | 3.87; 3.76; 3.07 |
| Rows compared | 768,071; 768,520; 768,754 | 768,069; 768,466; 768,723 |
| CPUs waiting for the host, s | 3.5; 4.0; 0.7 | 9.1; 6.1; 3.5 (with the two below) |

A change's costs are over 6 s only, so a merge in or out of them counts for much. Still, **the replica's was worse in every run,** as [once before](where-the-time-goes.md#one-nodes-share-on-a-quiet-machine), although [twelve runs side by side](the-wave-beside-0-4-1.md#what-a-change-costs) had it level. So was the first copy. We did not find why.

### 944ae9f6 only, one run each

`shards` (it has no seed option): 17,400 rows judged, 0 retries. An idle source: 0.26% of a core, 0.78 MB.

| | Changes/s | Commit p99, ms | Arrival p99, ms | Leader's cores |
| --- | --- | --- | --- | --- |
| Steady | 100,013 | 227 (fbafacf1: 214 to 217) | | 1.86 |
| Wave, with 101 moves | 96,714 | 148 | 20.2 | 1.94 |

`zone --fault freeze --seed 561`: 4,916 outages, p50 7,242 and p99 7,635 ms from the fault. Wave p99 7,012 ms, excused 1,982, spared 696. Commit to tablet p99 868 ms. None unfinished or refused. 306,075 rows compared, 0 wrong.

## Against PowerSync Service

Version 1.32.4 was still the newest. It was built and set up [as before](release-0-4-against-three-others.md#against-powersync-service), and bucketsync was 8c1bdb2d. Each server and its storage were pinned to the same four cores,
**but other work ran on those cores too,** at load averages of 31 to 305. So the waits and the rates a second say little, and Performance gives only CPU and memory. No run found a wrong row.

| | PowerSync Service | bucketsync |
| --- | --- | --- |
| A wave of 600 tablets, CPU seconds | 58.4; 50.2; 45.8 | 1.66; 1.50; 1.74 |
| Its rows, thousands | 590; 577; 576 | 149; 147; 148 |
| Rows sent per CPU second in it | 10,100; 11,500; 12,600 | 90,000; 98,500; 85,400 |
| Its p99, ms | 73,400; 38,300; 23,200 | 77.8; 28.7; 13.9 |
| Commit to tablet p99, 200 tablets at 100 changes/s, ms | 24,600; 26,000; 12,900 | 352; 57.6; 123 |
| Ingest of 300,000 changes, changes/s | 3,660; 2,650; 4,810 | 171,000; 80,300; 117,000 |
| The same, per CPU second | 3,860; 4,110; 4,030 | 89,300; 94,200; 92,900 |
| First copy of 228,000 rows, rows/s | 2,490; 6,930; 7,280 | 130,000; 147,000; 172,000 |
| Reconnects per CPU second | 77.2; 78.5; 79.0 | 2,860; 1,710; 2,600 |
| Memory for an idle tablet, kB | 171; 165; 159 | 10.8; 15.5; 7.33 |

## Against classic compaction: d289c82 and 203181ca
203181ca's simulator drove both. Postgres 15. The two loads ran side by side, on 16 cores each and one disk. All 12 exited 0, with 0 wrong answers and 0 refusals in the wave.
The CPUs waited for the host 9.2, 1.0, 1.4 s (d289c82) and 12.6, 9.9, 2.5 s (203181ca, with the two further loads below).

`bench --no-tls --launch 1 --tablets 15000 --only wave --away-nights 1 --cold --wave-seconds 30 --steady-seconds 3`, seeds 501 to 503. The node was pinned to two of the load's 16 cores.

| | d289c82 | 203181ca |
| --- | --- | --- |
| Wave p50, ms | 8.64; 9.02; 8.70 | 5.21; 5.38; 5.09 |
| Wave p99, ms | 283; 252; 659 | 21.0; 32.1; 24.3 |
| The longest wait, ms | 346; 578; 705 | 44.8; 89.6; 47.4 |
| Commit to tablet p99 in the wave, ms | 40.7; 42.8; 39.9 | 48.4; 49.9; 52.7 |
| The same with all connected | 41.0; 46.1; 40.4 | 57.9; 48.6; 60.9 |
| The wave's CPU, s | 32.1; 35.1; 33.4 | 28.0; 28.4; 28.1 |
| Its MB on the wire | 1,554; 1,571; 1,607 | 993; 1,001; 1,035 |
| Its MB from the disk | 379; 323; 362 | 128; 236; 189 |
| Memory, MB | 611; 629; 577 | 690; 765; 719 |
| First copy, s | 8.79; 7.31; 7.51 | 4.37; 4.44; 3.90 |
| Rows compared | 312,879; 312,148; 312,557 | The same |

`bench --no-tls --launch 3 --rate 2500 --backlog 2000000 --only ingest,wave`, seeds 511 to 513.

| | d289c82 | 203181ca |
| --- | --- | --- |
| Wave p50, ms | 8.26; 8.38; 8.57 | 13.8; 13.1; 13.3 |
| Wave p99, ms | 30.5; 24.4; 27.8 | 24.8; 23.9; 24.1 |
| The longest wait, ms | 72.7; 62.5; 53.0 | 28.5; 29.1; 29.7 |
| Commit to tablet p99 in the wave, ms | 27.6; 27.5; 26.1 | 23.6; 25.0; 24.7 |
| The wave's CPU, s | 21.0; 22.0; 21.3 | 16.4; 15.4; 15.2 |
| Its MB on the wire | 389; 386; 390 | 251; 251; 250 |
| Amplification, fresh | 4.64; 4.80; 4.72 | 1.07 in each |
| A night behind | 1.67; 1.66; 1.69 | 1.06 in each |
| Six nights behind | 3.28; 3.28; 3.32 | 1.08 in each |
| Memory, MB (0.4.0 had 829 to 846) | 2,847; 2,716; 2,725 | 945; 941; 929 |
| Ingest, changes/s | 139,447; 108,410; 132,690 | 161,586; 172,038; 158,137 |
| Behind the writer at its end, s | 2.85; 6.62; 3.48 | 0.37; 0.65; 0.62 |
| Its CPU, s | 78.7; 76.0; 77.2 | 50.0; 43.9; 46.8 |
| First copy, s | 1.64; 0.97; 1.00 | 1.31; 1.10; 1.25 |
| Rows compared | 67,157; 67,710; 67,426 | 67,161; 67,710; 67,426 |

### Past capacity, and beside a compaction: 203181ca only
Side by side, on 16 cores each and one disk. All six exited 0, with 0 wrong answers.

`bench --launch 1 --tablets 6000 --only overload --away-nights 1`, seeds 521 to 523, the node on two cores. No refusal. Rows compared: 401,309; 401,434; 403,013.

| Over capacity | Arrivals a second | Finished a second | Wave p99, ms | Commit p99, ms |
| --- | --- | --- | --- | --- |
| 0.5 | 601; 589; 714 | 600; 587; 716 | 37.9; 37.1; 20.7 | 43.0; 35.8; 48.9 |
| 1 | 1,202; 1,177; 1,429 | 1,203; 1,182; 1,430 | 43.8; 44.5; 47.9 | 36.1; 39.2; 47.4 |
| 2 | 2,403; 2,354; 2,858 | 1,743; 2,004; 2,004 | 1,524; 766; 1,049 | 283; 259; 253 |
| 5 | 6,008; 5,886; 7,145 | 2,104; 1,978; 1,712 | 2,310; 2,589; 3,293 | 228; 229; 244 |
| 10 | 12,016; 11,771; 14,289 | 2,393; 2,460; 2,428 | 2,327; 2,408; 2,376 | 219; 227; 222 |

"No fall of over a tenth" is met by the medians, but the third run fell 15% from 2 to 5 times.

`share --only compaction`, seeds 531 to 533: commit p99 while compacting 30.1; 31.6; 30.7 ms, which is 0.99; 1.06; 1.00 times the usual. 400,000 rows compared in each.

## Bulk jobs: `grown --capped` at 3783e602, Postgres 17
No older commit beside it. **Three runs went on side by side, on 11, 11 and 10 cores,** each with its own Postgres and capped disk, over one real disk. So the voter had 10 or 11 cores, not 16,
and shared most with the load (`commit`: four of its own). The CPUs waited 4.0 and 2.6 s for the host in the two rounds. Every run that ended exited 0, with 0 wrong answers.

`--seconds 30 --only ingest,batches,commit`: three runs of `--rows 10000000 --memory-mb 512` (seeds 542, 543, 548), and one of `--rows 40000000` (915 MB, seed 541).

| | 10 million | 40 million |
| --- | --- | --- |
| First copy, rows/s | 156,288; 157,455; 155,266 | 109,637 |
| Kept, MB | 2,518; 2,459; 2,559 | 11,266 |
| Written; moved, over kept | 1.48, 1.53, 1.47; 2.90, 3.00, 2.89 | 1.89; 3.68 |
| Peak in the copy, MB | 377; 380; 398 | 647 |
| Peak in all, MB | 504; 500; 486 | 841 |
| Served after `kill -9`, s | 6.95; 7.12; 6.79 | 9.68 |
| Rows compared | 286,128; 287,406; 286,875 | 290,100 |

| Job | 10 million: others' longest wait, s | Its readers' wait, s | 40 million: others' | Readers' |
| --- | --- | --- | --- | --- |
| Steady, after the copy | 3.13; 0.17; 2.54 | 2.95; 0.15; 2.53 | 0.49 | 0.14 |
| After the restart | 0.30; 0.50; 2.64 | 0.10; 0.42; 2.53 | 0.70 | 0.08 |
| Backfill | 0.24; 0.30; 0.25 | 0.12; 0.19; 0.20 | 0.40 | 0.40 |
| Purge | 0.15; 0.17; 0.21 | 0.10; 0.14; 0.16 | 0.41 | 0.36 |
| Update of a million, in key order | 1.88; 1.29; 1.45 | 16.1; 14.9; 14.7 | 1.26 | 29.7 |
| Of a million random keys | 0.59; 0.62; 1.11 | 28.0; 28.3; 28.3 | 1.06 | 123 |
| Insert of a million | 0.42; 0.42; 0.40 | 9.09; 9.32; 9.18 | 1.07 | 30.4 |

- Writes held 24,800 to 25,000 changes/s in each. Backfill and purge were offered 20,000 rows/s for 10 s, and took it. The reader's 1,479 to 3,853 rows matched after each job.
- **Stalls of 2.5 to 3.1 s under steady writes alone** in 3 of 6 such spells at 10 million. The capped disk moved less then (59 to 99 MB/s, against 118 to 121). Not examined: the shared real disk may be the cause.
- fbafacf1 (one run, alone, Postgres 15) had readers wait 30.2, 8.79 and 101 s for the backfill, the purge and the large update.

one run each:

| Job | Seed | Watched, s | Ended | Rows/s | Others' wait, s | Readers', s | Changes/s | Peak MB / budget | First copy, rows/s | Rows compared |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `verify`, 10 million | 545 | 145.3 | Yes | 69,043 | 0.37 | 0.17 | 24,993 | 424 / 512 | 156,967 | 40,611 |
| The same in 384 MB | 549 | 60 | No | 158,226, so far | 0.38 | 0.37 | 24,965 | **406 / 384**, not killed | 149,029 | 40,898 |
| `deploy`, 10 million | 544 | 480 | **No** | 11,724 | **8.91** | 8.84 | **19,396** | 501 / 512 | 158,325 | 40,629 |
| `deploy`, 40 million | 547 | 210 | No | 7,627 | **4.75** | 4.66 | 24,845 | 797 / 915 | 107,396 | 40,764 |
| `verify`, 40 million | 546 | A time limit cut it off before its 240 s were up | | | | | | | 107,563 | None |

- During the 10 million deploy Postgres took only 19,396 of the 25,000 changes/s asked for, on the six cores that the load had. So that run was lighter than meant, and its wait may be partly the load's. Not examined.
- Peaks include about 57 MB of mapped program pages.
