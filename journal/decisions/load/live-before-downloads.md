# Live updates before downloads

## The problem

In a wave, a node does two kinds of work. A live update is one small write and must arrive within 250 ms. A download
is about a millisecond of reading and compressing for a Fieldline tablet, and far more for a hot bucket, and its reads
can block. In one queue, each update would wait behind every download that was ready.

## The design

| Choice | Why, and what lost |
| --- | --- |
| Downloads run on their own threads | A semaphore on the async workers would limit how many run, but a blocked read would still hold a worker. A live update, or a reconnect that is up to date, never changes threads. |
| The step that is due first runs first. It is due when its download began, plus 200 ns for each byte that it has had, and within a second of now | Round robin finishes all equal downloads at the end. First come, first served puts 5,000 readers of a hot bucket ahead of everyone. Pure least-bytes-first can starve a big one. |
| Refuse only when that queue is 5 s late | A refused client waits a fixed 5 s, so refusing any sooner makes its wait longer. |
| Each tablet rests a common gap between live updates, which follows the rate of writes | A fixed tick delays every update at any load. With a gap, a quiet tablet is served at once and only busy ones are batched. |
| A step is taken only when the last one is written, and `TCP_NOTSENT_LOWAT` is 128 kB | A stalled reader holds one step, and no thread or permit. |

These were chosen by argument, and the losers were not built. The measurements below are of the result.

## Cold caches

The first version had one download thread for each core, since downloads are mostly CPU. But with cold caches one is
some 45 small reads in a row. 600 fresh tablets, 64 at a time, on four cores, with the store's files evicted from the
page cache before each of three runs:

| Threads | Tablets a second, cold | Warm |
| --- | --- | --- |
| 4 | 956, 1,008, 1,107 | 2,032 |
| 4, and a reserve of 16 | 1,735, 1,413, 1,673 | 1,948 |

Twenty ordinary threads would take most of the processors from live updates whenever the work is CPU. So the reserve
runs at niceness 10, and only while there is a backlog.

## Stalled readers

A test with 21 stalled readers expected under 1 MB held for each, and found 59 MB in all. A step ends with a line, and
a line of unflushed ops was limited to 1,024 ops but not in bytes: with rows of 4 kB, 4 MB. The store now cuts those
by bytes too.

With 4,000 tablets on a global bucket of 20,000 rows, 90% of which stopped reading for 40 s, a node peaked at 1,014 MB,
from 249 MB after its first copy. That includes the line cache of up to 256 MB. None was dropped, and all finished with
the right rows. Steps shrink to 16 kB once 128 MiB is held, but never below one line, so the line size is the real bound.

## A full node

One node on four cores of a 32-core machine whose load average was 165, with 15,000 tablets returning over 30 s, each
300 changes behind, under 1,250 changes a second (that node's share of Fieldline's deliveries):

| | p50 | p99 |
| --- | --- | --- |
| First attempt to verified checkpoint | 9 ms | 117 ms |
| Commit to tablet, during the wave | 17 ms | 201 ms |
| Commit to tablet, with all connected | 14 ms | 116 ms |

Nothing was refused. At 12,500 updates a second this load stays under the pacer's budget of 40,000, so the gap's
control is checked only by its unit test, and refusal for lateness has not been seen in a run.

```sh
bucketsync-fleet bench --launch 1 --only idle,reconnect,wave --tablets 15000 --night 300 --away-nights 1 \
  --wave-seconds 30 --sample 0.005
```
