# Merging in segments

## The problem

A merge wrote a lane as one file, on the only thread. At a billion rows a lane is 8 GB, which is minutes of a cloud disk, and every lane gains a run each two seconds meanwhile.
The daily work also read the store four times and wrote it once, however little had changed.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| More lanes, split as they grow | Each flush writes a file for each lane: 500 files every two seconds. |
| Lanes for the newest runs, and below them ranges with stacks of their own | Files stay whole, but a billion rows need over 3,000 open ones, of the 1,500 that a node sets aside. |
| **Cut each large run into files, and merge from left to right** | As many runs to read as before, the same writes, and under 1,000 files. |

A step takes one range of keys out of all the merged runs and puts it in the oldest. Since it only goes rightwards, a file only ever loses its front. The root then
needs that file's new first key and the sums of what it lost, which keeps the count of garbage exact. A root with no cut is still written as format 3.

The first draft gave runs ids, so that two threads could splice one list. Counts are enough: the large merge *claims* a lane's oldest runs, and leaves the emptied ones in place
until it ends, under the lock that a small merge holds. Small merges never take a lane's oldest run, since that would race with a move over which records are stale.
They have their own thread only while the compactor is busy, so a two-core node does not run two at once.

## The daily passes

| Pass | Now |
| --- | --- |
| The purge | Skips a segment that has no garbage, nothing above it and no history that is due. Before, any history over an hour old had a lane rewritten, for 30 days. A segment now records the oldest history that has outgrown its bucket. |
| Pruning the dictionary | Reads a segment just after writing it, from the page cache. An unchanged one is read once after each restart. |
| Regrouping, two to four | Only after ops as many as a tenth of the rows. Each step reads one segment's worth. |

A regrouping took about 24 bytes for every bucket, with no limit. It now counts only granted buckets if all do not fit, for one more pass. If those do not fit either, it
has them adopted in batches. We built only the batches at first. On paper they would have read a store of 150 million rows dozens of times, since each batch is scattered all over it.

## Measured

`bucketsync-drill grown --rows N`, with the store's part of a 256 MB budget. One run of each, all four at once on one disk of an otherwise idle 32-core AMD EPYC, beside two builds.
So trust bytes before times. Reads include the page cache's, and memory is the drill's, under mimalloc.

| | 10 million rows: fd7b372 | Now | 40 million: fd7b372 | Now |
| --- | --- | --- | --- | --- |
| Most that a step wrote, MB | 89 | 89 | 358 | 269 |
| A day after 3 changes: read; written, MB | 5,658; 1,418 | 532; 267 | 22,819; 5,719 | 521; 261 |
| A day after a twentieth of the rows changed | 5,758; 1,418 | 2,966; 1,422 | 23,559; 5,719 | 12,167; 5,705 |
| Peak memory on those two days, MB | 64; 66 | 14; 32 | 272; 209 | 39; 91 |
| The first grouping: read, MB; peak memory | 5,717; 85 | 8,073; 93 | 24,188; 202 | 30,183; 145 |
| Filling: s; written, MB; peak memory | 64; 3,682; 117 | 34; 4,376; 167 | 169; 18,985; 172 | 97; 22,349; 203 |

The three changes fell into lanes' smaller segments at 40 million rows. Three full ones would be 800 MB, at any size.

Filling is faster because [four threads flush](what-a-change-costs-the-store.md#a-later-profile). It also writes 18% more and takes 30 to 50 MB more. We suspect
the second thread's merges and the flush's threads, but did not try them apart. The peaks still rise with size here, and no larger store was run to see them level off.

## The floor

**A busy day still rewrites the whole store once.** Overwritten rows must leave the disk within a day, and a hot twentieth of the buckets has some in every segment. At a billion rows that is
155 GB each way, or 3% of a default cloud disk's day. Only keeping hot buckets in files of their own would avoid it, and one change a day to a cold file's 2 million rows would undo that.
