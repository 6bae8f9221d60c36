# Busy records in a large index

## The problem

Every change looks up its row's record. At 25,000 changes a second and 3,000 reads, at most 120 lookups in 1,000 may reach the disk.
Keys are hashes, so with a twentieth of the rows busy, half of all blocks and nearly every page have a busy row. A cache of blocks that
is a tenth of the index therefore helps little, and followers did not fill it at all.

## Options

| Option | Outcome |
| --- | --- |
| Cache the newest runs, which hold what was written last | They hold several versions of each row, and each merge into the oldest run empties the cache. Used only to warm up. |
| Keep old buffers | 40 bytes of overhead on a record of 52, and two generations hold a busy row twice. The busy rows would not fit. Not built. |
| Fill a cache from the leader's lookups | Followers stay cold, and a copy would flush it. Not built. |
| **Sets of 2 kB of packed records, fed from each buffer as it is written out** | Chosen. 17 bytes of overhead, no work on the thread that applies the log, and the same contents on every voter. |

A record enters three quarters of the way down its set, and moves to the front when it is written again. So a deploy, which writes every
row once, displaces only the last quarter. A row whose updates never change its record is never cached; the page cache has to serve those.

An index that fits is still [cached whole](the-row-index-in-memory.md), since that also covers the first change to an idle row.

## Measured

The `hot_rows` example counts every read call of the lookups, as if there were no page cache. The cache is a tenth of the index, and 2% of the changes
go to any row at all, so the floor is 19. Reads for 1,000 changes, one run each:

| | 4 million rows, before | After | 10 million, before | After |
| --- | --- | --- | --- | --- |
| A follower takes over, after 4 writes of each busy row | 301 | 132 | 184 | 138 |
| After 10 | 203 | 22 | 265 | 24 |
| After a restart and its warm-up | 179 | 53 | 171 | 54 |
| MB read to open the index | 11 | 6 | 31 | 16 |

We had guessed nearly 1,000 for the old cache. It did far better, probably because lookups reach the newest runs first, and those are dense in busy rows.

The first line misses the target. The first copy had filled every set with idle rows, and a busy one has to be written twice in a short time to get past them.
A restart just after a merge of all runs is cold, since nothing then says which rows are busy. No disk was throttled, and merges' reads are not counted.

## Filters and fences

They took 2.7 to 3.7 bytes a key, which is 3 GB for a billion rows, and all of it is read at the start. Blocks now grow from 1 to 8 kB, and
filters shrink to 8 bits a key, as the index outgrows a sixteenth of the budget. That reaches 1.2 bytes a key, and the format is the same.

It is not a bound. A billion rows still take 1.2 GB, and 10 s of a default cloud volume to open. Paging them in needs a checksum for each
page, and so a new format, which nodes of the last release could not copy. (It [did not](the-row-index-by-the-page.md).)
