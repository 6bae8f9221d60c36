# Freeing the disk in lanes

Every node applies every write, so what a change costs the store is paid on all of them. At the Fieldline load a replica
spent 0.4 cores on compaction and 0.1 to 0.25 on flushing, and wrote 86 MB/s for about 10 MB/s of changes. Its disk also
crept up for as long as we watched.

The store now frees its disk one sixteenth at a time, in a pass that strips and moves at once. With Fieldline's writes that
takes 45% to 55% of the CPU and under half of the writes, and the disk is level. Commit `79a384c` has the old design, and `1d1d357` replaces it.

## Where the cost was

The old store had two collectors. A bucket was rewritten as soon as its garbage passed half of its live rows, which left
its old pages dead in their segments. A cleaner then read a whole segment, looked up every page in it, and copied the live
ones. Each had its own share of the disk to waste, so neither could wait long, and a row was often written by both.

No function had over 5% of a profile. The cost was in doing four things too often:

| Cost | Why |
| --- | --- |
| Cleaning | It copied rows that a rewrite had just written, and took a cache miss for each dead page. |
| Markers | A busy bucket of five rows keeps thousands of them for up to two hours, and copied up to 64 kB at every rewrite. Short runs hide this: writes rose from 3.8 times the changes in the second overwrite to 6.9 in the 17th. |
| The manifest | Each flush, rewrite and move of a page saved the bucket's whole record. |
| Cache misses | A flush came back to each bucket four times. |

## Options

| Option | Outcome |
| --- | --- |
| One circular pass over the whole store | Rejected on paper. A flush's segment holds pages of every bucket, so it is freed only a whole round later. The first round would need 2.65 times the live rows. |
| The same in 16 lanes, each with its own segments | **Kept.** A pass frees all of a lane's files at once. Lanes fall out of step by themselves, so the store holds on average half of the garbage that a lane holds at its pass. |
| Keep busy buckets in memory, and flush them seldom | Rejected on paper. The log would be their only copy, and a restart would replay minutes of it. |
| Fold all history down to a quarter of the live rows | Only when the whole store's history is over that. A quiet store keeps more, and resets fewer tablets. |

A pass reads in the order in which flushes wrote, so neighbouring pages share a system call. Three smaller changes followed
the profile as it moved:

- **A flush saves only the pages that it added,** while the bucket is in the cache. With one page and two unflushed ops
  held inline, background CPU went from 7.1 to 4.9 µs in `many-buckets`, in runs of different sizes. The old store took 9.1 and 8.7.
- **Settled history gets pages of its own,** each four times the size of all that follows it. A marker is then copied a few
  times in its life.
- **Passes go before the queue.** At 200,000 to 300,000 changes/s the first version reached 4.6 times the live rows, and
  3.4 with settled history: rewrites of busy buckets, which free no file, took most of the thread. With passes first it
  reached 2.3. The old store reached 6.6, and was still rising.

Two settings were tried side by side, with one-line changes that were not committed, in
`many-buckets --buckets 250000 --overwrites 7 --rate 100000`:

| Spare pages | LZ4 | Background CPU | Written for a byte changed | Pages for a catch-up |
| --- | --- | --- | --- | --- |
| 6 | Every rewrite | 4.9 µs | 2.1 | 110 |
| 6 | Passes only | 4.7 µs | 2.3 | 110 |
| 6 | Never | 4.9 µs | 3.4 | 75 |
| 10 | Passes only | 4.2 µs | 2.0 | 129 |

**Wrong guess: compression is the waste.** It was the top of the profile, but without it passes come so much more often
that nothing is saved. Ten spare pages are cheaper, but readers pay. We took five, with which they read about as many as before.

## Measured

On eight cores of a shared 32-core AMD EPYC virtual machine. **Other work kept its load between 40 and 130,** so trust
bytes, and CPU between runs that were side by side. CPU is that of applying, flushing and compacting. It leaves out the
kernel's writeback. For the old store, `crates/drill` was built on `79a384c`. Every run compared rows with what was written.

`bucketsync-drill churn` writes as Fieldline does, to the store alone. Old and new ran side by side, three times each, with
`--buckets 400000 --overwrites 20 --rate 100000`. The first new run had six spare pages and synced in turn.

| | Old | New |
| --- | --- | --- |
| CPU for a change | 8.1, 7.3, 7.3 µs | 3.7, 3.3, 3.3 µs |
| Written for a byte changed, over the run | 5.1, 5.3, 5.3 | 2.2, 2.3, 2.2 |
| The same, in the worst overwrite | 6.9, 7.3, 7.2 | 2.8, 3.0, 3.0 |
| Peak disk over the live rows, in the second overwrite | 1.92, 1.92, 1.90 | 1.83, 1.82, 1.82 |
| The same, in the worst | 2.42, 2.42, 2.42 | 2.01, 1.84, 1.84 |
| Pages in a bucket | 1.72, 1.72, 1.72 | 1.66, 1.64, 1.62 |
| Longest wait to apply an entry | 46, 19, 26 ms | 2,890, 18, 26 ms |

At the full size, `--buckets 2900000 --overwrites 2 --rate 150000`, they ran once each, one after the other, and with six
spare pages. Two overwrites leave few markers, which flatters the old store.

| | Old | New |
| --- | --- | --- |
| CPU for a change | 5.4 µs | 3.0 µs |
| Written for a byte changed, in the second overwrite | 4.8 | 2.0 |
| Pages in a bucket | 1.60 | 1.74 |
| Opening the store as a kill leaves it | 3.1 s | 0.9 s |
| Peak memory in doing so | 708 MB | 814 MB |
| Longest wait to apply an entry | 30 ms | 1,480 ms |

Opening is faster because manifest frames belong to a lane, and threads rebuild the lanes side by side. A restart also
replays what was unflushed, usually under 32 MB and at most 160 MB. At 0.6 µs a change that is under 0.3 s, on paper.

**Level.** With 200,000 buckets, 54 overwrites at 150,000 changes/s are six hours by the leader's clock, through five
folds. From the 19th on, each overwrite's peak was between 1.87 and 1.95 times the live rows, with no trend. Three earlier
ones passed 2, at 2.50, 2.01 and 2.03, in a run whose longest wait to apply was 1.4 s. A store this small feels each
32 MB flush: at 2.9 million buckets the peak was 1.77.

**One row at a time.** `many-buckets --buckets 200000 --overwrites 6 --rate 100000`, three runs each, not side by side. The
new runs also have a faster reader, so only pages and bytes compare the layouts.

| | Old | New |
| --- | --- | --- |
| CPU for a change | 7.5, 7.6, 8.3 µs | 4.7, 4.7, 4.7 µs |
| Written for a byte changed | 3.5, 3.5, 4.0 | 2.2, 2.2, 2.2 |
| Pages for a catch-up | 96, 101, 110 | 106, 106, 105 |
| Read from the disk for it | 476, 512, 538 kB | 531, 533, 525 kB |

**A whole node** was run only once each way, before settled history, and under different loads:
`bucketsync-fleet bench --launch 1 --tablets 50000 --only ingest --backlog 6000000`. The store's writes fell from about
5.4 to 3.7 GB, and the CPU of its two threads only from 24 to 23 s. That run is short and flat out, where the old
compactor saves work by falling behind.

## A full disk

A pass needs a sixteenth of the store to write into. Holding that back always would take 0.15 times the live rows out of
the budget, so the reserve is taken only once the disk has under 8 GiB or so to spare.

The first version passed its test and could still deadlock. Passes went on into the released room, and the flush that would
have deleted their old segments no longer fitted. The test missed it because its reserve was larger than its whole
compacted store. With a smaller one it failed, and a tight disk now gets one pass for each flush.

## What is left

- Compaction has one thread, which is full at about 300,000 changes/s here. Beyond that the disk grows until the writes ease.
- A flush syncs up to 32 files where it synced three. They are synced side by side, which on a calm disk made no difference
  that we could measure. In three of the runs above a flush fell so far behind that applying waited for 1.4 to 2.9 s, and
  in none of the old store's. We suspect the shared disk, which held both stores for 6 to 8 s in another pair, but did not prove it.
- Rows of a few dozen bytes cannot meet the budget. Such a store settles at about 1.2 times its compacted size, on paper.
- One giant bucket is in one lane, and still needs room for a second copy of itself.
