# Indexes by the page

## The problem

Opening a store read every run's index and filter, and the whole table of groups, and kept them in memory outside any limit. That is 0.4 bytes read and 0.6 held
for each row when 7% of the buckets are grouped, and 8 bytes more for each further grouped bucket. A replica that fetches its files on demand would
have had to fetch all of it before it served anyone.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Load each file's index whole, at its first use | Opens fast, but a tablet's first read waits for megabytes, and memory still grows. Evicting whole indexes would thrash. |
| `mmap` | A disk error or a failed fetch becomes a signal, and the simulated disk cannot do it. |
| A new format, with index blocks in the block cache | Every filter probe would take the cache's lock, 200 times for a tablet. A node of 0.3 could take no copy from an upgraded one. |
| **An outline after the old footer** | It cuts the bytes that were there into pages of about 4 kB, and gives each a CRC. Release 0.3 ignores what follows its two frames, so the format is still 3. |

The same function makes the outline for a new file and, at opening, for an old one. Old runs go with their next merge, and an old table is written again at once.

**Nothing is evicted.** A page covers 2 MB of data or 512 buckets, and keys are hashes, so even a hot twentieth touches every page about equally. No policy then beats keeping
whichever came first. So a page is a `OnceLock`, and a hit takes no lock. Filters may fill all of the memory and the rest three quarters, so that a new run's filter finds room.

## Measured

`bucketsync-drill grown --rows N`, one run of each, all four at once on an otherwise idle 32-core AMD EPYC. The files had been dropped from the page cache.

| Opening | 10 million rows, 1.5 GB | 40 million, 6.2 GB | A billion, extrapolated |
| --- | --- | --- | --- |
| fd7b372 | 17 ms, 3.7 MB read, 5.7 MB held | 34 ms, 15.1 MB, 22.9 MB | 380 MB read and 570 held; 1.5 GB or more with every bucket grouped |
| Now | 4.7 ms, 0.3 MB | 5.9 ms, 0.5 MB | About 1,000 files and 17 MB: a second at 1 ms a read |

The outlines still grow with the store, at about 50 kB for each GB, by arithmetic.

**When nothing fits.** With 4 million rows in two runs to a lane, on a busy machine, finding a tablet's 40 buckets took 48, 61 and 53 µs with every page in memory. With none it took
111, 108 and 105 µs, for 82 reads from the page cache. We had expected several times that. If the page cache cannot hold the pages either, each changed bucket costs its flush a disk
read, and a cloud disk then carries only 3,000 a second. So the table needs its 8 bytes for each grouped bucket in one memory or the other.

**A whole node,** alone in a budget of 256 MB, with 6 million small rows in 3 million buckets, each granted by a lookup row. One run each, on a busy machine, and before the
row index changed.

| | fd7b372 | Now |
| --- | --- | --- |
| Peak MB: the first copy; the next 30 s; 500,000 random updates | 232; 199; 274 | 207; 180; 242 |
| Ready after `kill -9`, cold, s | 0.75, 0.50, 0.52 | 0.80, 0.51, 0.49 |

At that size the store's indexes are not what a restart waits for: it read 84 to 192 MB either way.

A replica of fd7b372 took a copy of a store with outlines, followed its new leader, and served the right rows.

## What is left

A voter still reads the row index's filters and fences whole, at up to 2 bytes a row. At a billion rows that alone is 10 to 18 s of a default cloud disk.
