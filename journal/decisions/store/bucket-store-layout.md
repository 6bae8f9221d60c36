# A layout made for bucket logs, or a general LSM library

Every serving node applies every write, and a returning tablet reads a little from each of some 40 buckets. A
library would have saved most of `crates/store`, so both were built and driven by the same stream code and drills.

The layout made for bucket logs stays. It takes about half the CPU for a change and a third of the disk reads for
a catch-up, and reads a hot bucket over ten times as fast. The library kept less on disk under writes to small
buckets, and had the better p99 from the disk in two of three pairs of runs.

The page store's figures here are from before [it had lanes](lanes-and-passes.md).

## The two stores

**Pages.** A flush writes one page for each bucket that changed. Heads and page lists are in memory. Each op names
the PUT that it replaces, so a bucket's garbage is known exactly, and only buckets that have enough are rewritten.

**fjall 3.1.13,** in commit `35cd64c` and removed by the next. The key is bucket number and op id. An op overwrites
the PUT that it replaces with a 5-byte marker, so applying reads nothing and fjall's merges drop the dead rows. Heads
have their own keyspace and are in memory too. Readers use a snapshot. There is no fsync on apply and no Bloom
filter, and index blocks are pinned. It never folds history or holds a batch unpublished, which is work that it
would have had to add.

A tiered LSM of our own was rejected on paper: a full merge copies the millions of buckets that have no garbage.

fjall's settings came from one run each at 200,000 buckets, side by side. The first was kept.

| Journal limit, other settings | CPU for a change | Written for a byte changed | Disk at rest | Restart | Read for a cold tablet |
| --- | --- | --- | --- | --- | --- |
| 128 MB | 17.7 µs | 3.3 | 689 MB | 0.5 s | 1.8 MB |
| 512 MB, merging at 8 tables | 17.5 µs | 3.3 | 869 MB | 5.2 s | 1.6 MB |
| 512 MB, 16 kB blocks, LZ4 a level earlier | 19.5 µs | 3.0 | 685 MB | 5.1 s | 3.2 MB |

## How it was measured

```sh
git checkout 35cd64c
cargo run --release -p bucketsync-drill [--features fjall] -- many-buckets --buckets 400000 --overwrites 2 --rate 0
cargo run --release -p bucketsync-drill [--features fjall] -- one-bucket
```

The stores ran alternately, three times each, on a 32-core AMD EPYC virtual machine. **Other work kept its load
between 89 and 196,** so trust CPU time and bytes, and take wall times as rough. CPU and bytes are the kernel's counts,
and include the background work that was left when the writes ended. Every tablet checked its checksums, and
some compared their rows with the source. None failed.

The data was not larger than memory. To stand in for that, the system's cache of the store's files was dropped
before each tablet, and fjall had an 8 MB block cache. The page store has no block cache.

## Many small buckets

400,000 buckets of five rows, 637 MB live, then 4 million skewed changes. 1,000 tablets of 40 buckets then catch up
one at a time, about 198 ops each. Each cell has the three runs in order.

| | Pages | fjall |
| --- | --- | --- |
| Catch-up from the disk, p99 | 105, 41, 88 ms | 64, 64, 64 ms |
| Catch-up from the disk, p50 | 21, 13, 17 ms | 27, 26, 23 ms |
| Read from the disk for a tablet | 487, 405, 411 kB | 1,381, 1,342, 1,378 kB |
| Catch-up, cached, p99 | 13.5, 1.8, 6.9 ms | 8.2, 7.7, 8.0 ms |
| Catch-up, cached, p50 | 0.8, 0.9, 1.0 ms | 3.4, 3.5, 2.6 ms |
| Reconnect, up to date, p99 | 12.2, 0.4, 3.4 ms | 0.4, 0.4, 0.7 ms |
| CPU for a change, applying | 1.3, 2.0, 1.9 µs | 12.2, 12.3, 11.5 µs |
| CPU for a change, background | 10.5, 11.9, 11.4 µs | 11.2, 11.6, 10.8 µs |
| CPU for an insert while filling, in all | 2.0, 2.1, 2.1 µs | 6.4, 6.9, 6.8 µs |
| Longest wait to apply an entry | 142, 31, 121 ms | 1,160, 742, 842 ms |
| Written for a byte changed | 4.0, 4.1, 4.0 | 4.8, 4.8, 4.8 |
| Written for a byte inserted | 1.6, 1.6, 1.6 | 3.5, 3.5, 3.5 |
| Changes a second, second pass | 54,000, 86,000, 48,000 | 38,000, 43,000, 42,000 |
| Disk as the writes end | 1,324, 1,640, 1,575 MB | 915, 915, 915 MB |
| Disk at rest | 941, 831, 867 MB | 915, 915, 915 MB |
| Disk after filling | 853, 853, 853 MB | 797, 797, 797 MB |
| Restart | 2.1, 0.3, 0.5 s | 2.9, 3.0, 3.3 s |
| Memory after it | 106, 99, 102 MB | 167, 169, 166 MB |

- **These runs do not settle p99.** An up-to-date reconnect does almost the same work on both stores, and its p99
  was 12 and 3 ms in the two runs that pages lost. That points at the machine's load, but does not prove it.
  A fourth pair, started side by side, tied at 73 ms from the disk. Its p50 was 11 ms for pages and 20 ms for fjall,
  its cached p99 5.0 and 3.4 ms, and its CPU for a change 9.2 and 17.9 µs.
- **fjall wins on disk under load.** It makes the writer wait, while the page store takes writes at any rate and
  lets garbage queue. Waiting would delay every tablet's checkpoint, so that stays.
- **The restart flatters pages a little.** They had just been flushed, while a real restart replays up to 3 s of the
  log. Of fjall's time, 1.9 to 2.4 s is its own recovery, and the rest is reading the heads.
- **Background CPU is a tie.** The page store's whole lead is in applying.

## One hot bucket

5 million ops on 200,000 rows, 65 MB live, under each store's automatic compaction and then a full one.

| | Pages | fjall |
| --- | --- | --- |
| CPU for a change, in all | 4.0, 3.8, 3.9 µs | 10.2, 10.0, 9.8 µs |
| Longest wait to apply an entry | 950, 17, 13 ms | 619, 261, 294 ms |
| Written for a byte changed | 1.7, 1.8, 1.8 | 2.5, 2.5, 2.5 |
| Disk at rest | 81, 79, 89 MB | 406, 406, 406 MB |
| A full compaction | 0.3, 1.1, 0.6 s | 7.0, 3.5, 3.3 s |
| Disk after it | 58, 58, 58 MB | 164, 164, 164 MB |
| Reading the live rows before it | 108, 165, 69 ms | 4.7, 2.6, 1.9 s |
| Reading them after it | 89, 92, 52 ms | 4.4, 2.3, 2.2 s |

fjall merges by size and cannot see that a small marker kills a large row. Its readers also step over all
4.8 million markers, where a page keeps markers in a section that they skip. Folding would shorten that scan, but
only for history that is over an hour old.

## Keeping the compactor level

| Design | Disk, with writes as fast as they come |
| --- | --- |
| The compactor takes the flusher's lock for each segment that it cleans | No bound: 12 times the live size after 20 overwrites at about 85,000 changes/s |
| The queue of rewrites goes ahead of cleaning | Cleaning starves: 5.7 times after 8 overwrites |
| Cleaning goes first (kept) | Below |

With 100,000 buckets overwritten 20 times, disk was sampled after each pass, against the bytes of a fresh download:

| Changes a second | At the end | At the worst |
| --- | --- | --- |
| 25,000 | 1.51 times | 1.77 times |
| 41,000 to 129,000, unpaced | 2.59 times, and still rising | The same |

An earlier unpaced run, under other load, levelled at about 3 times. This one passed 2 times in its 15th pass, when
the rate rose above 80,000 and stayed there. After either run a restart took at most 33 MB for 101,000 buckets, which
is 330 bytes each with the process itself.

## A cheaper change

The hottest parts of applying and flushing in a profile were the first touches of each bucket, its name and its
tail. `Table::warm` now reads them for 256 buckets in a plain loop first, so that the cache misses overlap, and
applying does that before it takes the write lock. In one side-by-side pair at 50,000 changes/s, applying fell from
2.24 to 1.47 µs a change, and the background from 11.1 to 10.3 µs. All the tables above but the first and the one of
designs were measured with it. Two fifths of the compactor's time is in the kernel, and no cheap cut was found there.
