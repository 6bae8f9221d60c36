# What a bulk job's own readers wait for

## The problem

On a default cloud volume, with 10 million rows in 512 MB and 25,000 changes a second, [a table's own readers waited](../../measurements/the-grown-load.md#after-deferrals-and-the-index-in-key-order) 30 s beside a backfill in key order,
8.8 s beside a purge and 101 s beside an update of a million rows. The disk moved 98 MB a second with no job at all, and the node passed its budget.

## Who moves the bytes

We read each thread's counters in `/proc`. All figures here are from one run each, on a machine with one to six times more work than cores. Bytes can be trusted there, and seconds cannot.

| MB a second, with no job | Just after the first copy | After a restart |
| --- | --- | --- |
| The log, flushes and spills, which are all that the stream writes | 9 | 9 |
| The store's merges | 57 | 24 |
| The row index's merge of the 117 runs that the copy left | 23 | 40 |
| Filling the cache, and the scrub | 8 | 19 |
| The stream's lookups | 3 | 0 |

We had suspected Postgres, and the benchmark's dropping of the page cache. Postgres has another disk, and `--capped` drops nothing. So the benchmark is fair, and is unchanged. It does start its jobs while the first copy's merges
are under way, as a new deployment would.

Those merges take whatever the disk has. That harms nobody until a table has to catch up. The disk serves requests in order, so each of six busy threads gets a sixth, and the log got 14 MB a second.

## Causes

| Cause | How it showed | Now |
| --- | --- | --- |
| **Changes in key order were deferred.** Two samples of 32 lookups took 30 ms each, which was one wait in the disk's queue. The gauge took that for a millisecond a row. A deferred table then stayed so until the job ended. | Spills tripled during the backfill | Keys with under 1 kB of the index between them are never slow, even while their table is deferred. The fences tell that, with no read. |
| **A huge update was stored in the row index, merged there, and read back.** Postgres sends such an update in the order of its heap, whatever its `WHERE` says, so its lookups were slow. Deferral had switched off 0.4.1's reading ahead. This was the regression. | 8.7 GB moved for a million rows | Its records are read ahead in sweeps, and it is applied from the spool. Only its own readers wait for a sweep. |
| **Nothing gave way to a table that was catching up.** The stream did not lag, so [the gate](../store/one-gate-for-the-disk.md) stayed open. And most merges never passed the gate. | Merges moved 5.0 of those 8.7 GB | A backlog cuts background work to its floor. For its first 30 s that includes every merge, unless a lane has 48 runs or the index 160. |
| A pass fetched up to 160 kB of each run too much, for each step | The workers read 327 MB for 200,000 rows | It fetches the blocks that it needs. So does a deploy. |
| One chunk that was stored sent the rest of its commit the same way | By reading | A row whose record is in hand is applied, and voids what its row has waiting. |
| The overlay could drop writes while a chunk waited for room, and each of its rows was then read again by itself | By reading | It keeps them longer while a table is deferred, and outdated reads are made again together. |

| MB moved while the job ran, with the stream's own | The log | Spills | Read by workers | The index's merges | All |
| --- | --- | --- | --- | --- | --- |
| A backfill of 200,000 rows: before; after | 217; 126 | 108; 31 | 327; 39 | 685; 186 | 2,400; 1,160 |
| A purge of as many | 70; 107 | 27; 25 | 93; 27 | 226; 319 | 870; 1,060 |
| An update of a million, before | 1,034 | 519 | 752 | 1,577 | 8,660 |
| An update of half a million at half the rate, after | 258 | 79 | 214 | 258 | 1,980 |

The purge's second run was starved of CPU and lasted twice as long, which is why its stream and merges moved more. The changes were not measured apart. But the first row is the gauge's gain alone, since that table was no longer deferred.
During the update, merges and the scrub fell from 54 MB a second to 19.

**Options that were not built.** Scaling a sample's time by how many of its keys missed would still defer a backfill at its first, cold chunk. Reading the spool twice, first for its keys, costs 190 MB a million after the commit.
Having the store treat a backlog as a bulk load lets runs pile up for as long as the job lasts.

**A follower** does not know of a backlog, so its merges give way only as before. We measured only a single voter.

## Memory

What [took 100 MB as the node began to serve](../../bugs/ingest/bug-a-first-copy-outgrew-a-small-budget.md) was the cache of busy records. Each set took its whole 2 kB for its first record, and records are spread over all sets, so 40 MB of them took 128.
A merge and a scan of 117 runs took 30 MB each. The process then passed 93% of its budget, the cache gave whole sets back, and the stream made 1,600 reads a second. That is when tablets waited beside `verify`.

Sets now grow in steps of 512 bytes. Rows that were written once stop at three quarters of the budget, and a new cache does not start with a first copy's. A merge or a scan takes 6 MB for all its runs, or 40 kB each.

| Peak in MB, with 57 for the program's own pages | Before | After |
| --- | --- | --- |
| `verify` and a deploy just after the copy, in 512 | 543 | 491, after a backfill and a purge too |
| Three large commits, in 512 | 514 | 466, with half as many rows |
| `verify` just after the copy, in 384 | Killed | 393 |

That build stopped every record at three quarters. In 384 MB it left too little for the busy rows, and the stream made 1,000 reads a second. So records that the stream looks up may again take the process to seven eighths. That was not measured.

## What stands in the way

| Target | Floor |
| --- | --- |
| The readers of a million changed rows wait 4 s | After the commit a row moves about 820 bytes: 190 from the spool, 75 for its record, 270 to the log, 195 in a flush and 90 in a spill. That is **6.3 s** of the whole disk, and 7.7 s beside the stream and the gate's floor. An insert saves only the record. To do better, rows must reach the store before their commit, or without the log. |
| The same in random order | One read of the table's records more, which is 6 s at 10 million rows. We counted one sweep, of 0.7 GB. |
| Other tablets wait 2 s beside it | Before version 17, Postgres sends an open transaction in pieces of 64 MB, and sends no commit during one. Our log stood still for each piece, with the disk idle. |
| Other tablets wait 2 s beside an import of 10 million narrow rows | Postgres 17 took 12.3 s of CPU to insert them, and its one sender 30.4 s to send them. Our thread took 3.6 s to read them. Every later commit is behind them in the WAL. Even if sending cost the kernel nothing, the sender would need 16.2 s. |
| A first copy runs at 250,000 rows a second | It fills the disk: 31 MB a second for the log, 24 for flushes, 9 for spills and 45 for merges. With no merge at all it would reach 255,000, and leave 300 runs in each lane. |
| A deploy runs at 100,000 rows a second | [As before](verifying-by-sums.md#what-stands-in-the-way). The benchmark counts a row only once it is compared, which is after all have been spooled, so a short run shows none. |
