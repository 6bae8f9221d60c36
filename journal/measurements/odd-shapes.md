# Looking for the worst shape

## The problem

Everything was tuned on Fieldline. Five other shapes were timed to find what that had hidden.
[Another entry](figures-of-earlier-releases.md#other-shapes) has the current table. Three figures stood out in the first one.

## One-row transactions ingest at 82,000 a second, against 137,000

This was the one gap where the node fell clearly behind the writer, by 3 to 4 s on a backlog of a million.

On a shared machine at a load average of 80 to 120, the walsender was waiting to write in 137 of 200 samples and our
receive buffer was always full, though none of our threads was busy. That pointed at hand-offs between stages. Ingest
cuts the stream into chunks of 1,024 messages, and with a BEGIN and a COMMIT around each row that is only 341 rows. So
chunks were made three times as long, and both builds ran alternately on a quiet machine:

| Messages in a chunk | Changes/s |
| --- | --- |
| 1,024 | 87,063; 66,031; 85,272 |
| 3,072 | 87,232; 85,886; 89,497 |

The 66,031 was in a round whose virtual CPUs waited 86 s for the host. Without it the gain is under 5%, so the guess
was wrong and the change was dropped. On the quiet machine one Postgres process is at 98 to 100% of a core in all three
runs, and no thread of ours is over a third of one. A look by process id on the shared machine, once it was calmer, found
the walsender at 90%. It sends three messages for each row. The full buffer was probably our threads waiting for a CPU on
the loaded machine: a profile taken there named the wrong bottleneck.

Nothing was changed. Postgres decodes a slot on one core, and 82,000 transactions a second is over three times Fieldline's rate.

## A reconnect with 998 buckets costs 3.1 ms

That is 3.1 µs a bucket, against 7.1 µs with 40, so it grows slower than the work. The profile is flat: following and
unfollowing buckets take 18%, and no other function over 8%. Nothing was changed.

## Ten times the data costs ingest 13.7 times the CPU

Not fixed, and not profiled at both sizes. The likely cause is that the small run's row index fits in its caches. The
cost does not go on rising: a change costs 16 µs with 114,000 rows and 22 µs with 1.1 million, and one transaction over
a database of 10.8 million rows cost 21 to 23 µs a row.

## After the row index, the lanes and full packets

`79a384c` and `bfccdd4` ran alternately on a quiet machine, each with its own simulator. Every run is shown.

| | `79a384c` | `bfccdd4` |
| --- | --- | --- |
| `fieldline`: ingest, 1,000 changes/s | 160, 157, 159 | 162, 100, 144 |
| Its CPU, s | 8.5, 8.5, 8.5 | 6.1, 7.6, 6.1 |
| The wave's CPU, s | 5.2, 5.0, 4.8 | 3.3, 3.9, 3.7 |
| `one-row`: ingest, 1,000 changes/s | 87 | 82, 74, 64 |
| Ingest's CPU, s: `global` | 9.4 | 6.6, 7.2, 6.9 |
| `queue` | 8.3 | 4.9, 5.8, 5.6 |
| `many-buckets` | 7.2 | 5.9, 5.8, 6.2 |
| `big-rows`: wave p99, ms | 76 | 113, 112, 100 |
| 1,500 tablets: ingest's CPU, s | 2.1, 2.7, 2.2 | 2.8, 1.9, 1.8 |
| 15,000 tablets: ingest's CPU, s | 29, 34, 34 | 23, 22, 21 |
| Ingest, 1,000 changes/s | 163, 164, 148 | 144, 138, 150 |
| First copy, s | 1.9, 2.4, 2.2 | 1.4, 1.1, 1.2 |
| Memory after it, MB | 472, 448, 452 | 628, 604, 553 |

Ingest takes less CPU and more time. The suspect was `8f1b322`, which pauses the reader so that Postgres sends full
packets. Its parent and `8297adb`, ten commits on, ran alternately with `--only ingest`:

| 1,000 changes/s | `ce50e46` | `8297adb` |
| --- | --- | --- |
| `fieldline` | 161, 159, 150 | 136, 150, 139 |
| `one-row` | 82, 88, 71 | 78, 75, 77 |

So over loopback Fieldline loses about 13%, at the same CPU. On a network that commit took three voters from 110,000 to
190,000 changes/s.

`big-rows`' amplification of 1.32 came from a sample of one or two tablets. With 30% it is 1.00 on both builds.
