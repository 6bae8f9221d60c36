# One gate for the disk

## The problem

Nothing gave way to the stream: not a copy, `verify`, the row index's merges, or the scrub at each start, which would take a default cloud volume for 8 minutes at a billion rows. Only the store's merges gave
way, and only to tablets. With [busy records cached](../ingest/always-caching-busy-records.md), a prototype's deploy still kept an unrelated tablet waiting for 4.4 s, and for 87 s if it resumed after a restart. With a copy that
stopped while the stream was 300 ms behind, that was 1.6 s and 5.3 s. But such a copy never ends under a load that keeps the stream behind.

## Options

What to limit:

| Option | Verdict |
| --- | --- |
| The kernel's I/O priorities | A cloud volume queues beyond the kernel's scheduler, and buffered writes lose their priority. Not built. |
| Bytes in flight, as first designed | Most of a copy's bytes are written later, by the log and by flushes, which the stream needs too. The copy has nothing in flight to count. Not built. |
| Stop while the stream lags | The prototype. It can starve a job. |
| **One rate for all background work, with a floor** | Built. A copy pays for each row in advance, with an estimate: a first copy of narrow rows moved about 780 bytes for each. |

How to know that the stream lags:

| Option | Verdict |
| --- | --- |
| The commit's time at the source | The prototype. A source whose clock is behind would keep every job at the floor. |
| Large batches of lookups | The burst mode. A healthy load of large transactions looks the same. |
| **A transaction's time in the leader, and slow syncs** | Built. The queue to the ordered stage is bounded, so any stall further on shows there. A follower has only its syncs to go by. |

## What was built

A thread has a class, and `File` consults it, so no signature below a job had to change. The default class never waits: work that nobody has marked may be rude, but cannot be starved. The gate belongs to the
`Disk`. A simulated one has none, and reads no clock.

The rate starts at 64 MB/s, halves every 100 ms down to 16, and doubles each second. Slow reads of tablets hold it at the 40 MB/s that the store's own throttle had. The constants are reasoned from the default volume, and were not tuned.

An [earlier try](../code/work-set-aside-after-0-4-0.md) caused two bugs, whose details were not kept. The likely kind is that the stream comes to wait for work that is giving way to it. So these are promoted:

| Work | When |
| --- | --- |
| Reading rows again that the stream got without all their columns | Always |
| A copy | While no config is served |
| The row index's merges | At 20 runs, with less free room than the index takes, or when the thread that applies the log makes them |
| The store's merges | At over 16 runs in a lane, as before, or when the disk is short of room |
| A pass over a busy table for the cache | Always |

A merge of the row index is in the background only while it writes a segment, when it holds no lock.

## Measured

The longest wait of an unrelated tablet in a job's first 45 s, on a model of a default cloud volume. A cold table has 5 million rows, and a million other rows take 20,000 changes a second. The budget is 384 MB, and
the node and its page cache may take 320. These are release builds, on a very busy machine, and were not run alternately. Every run is shown. No job had been published within the 45 s, so each wait is a lower bound.

| | Beside a deploy, s | Beside `verify`, s | With no job, s |
| --- | --- | --- | --- |
| Before | 15.6 | 1.1 | 0.2 |
| With the cache alone | 2.1 | 0.4 | 0.2 |
| With the gate too | 0.6, 0.4 | 0.3, 1.2, 0.6 | 0.1, 0.0 |

The cache gives most of the gain beside a deploy. Beside `verify`, the runs vary as much as the builds differ. We did not measure how much longer the jobs now take, nor a large commit without the burst mode.

## What is left

- Background reads do not drop their pages. Busy and idle records share pages, and the scrub after a start is what warms a small index.
- A copy's files of keys are not synced in pieces, and the spools of open transactions count as the commit's path.
- Copies to and from peers, and the archive, do not go through the gate.
- A copy that held tablets wait for gives way like any other. That favours the tablets that are still served.
- A read of a file that is still being filled from a peer is charged twice.
- The floor is in bytes. On a fast disk a stream that is short of processors also cuts jobs to 16 MB/s, which is slower than need be.

## A merge starved beside a copy

Turns were given in order, one for each request. A copy has up to 16 threads, each of which asked for 1.7 MB at a time, and a merge has one that asks for 256 kB. In a model of the gate at its floor, the merge got 0.15 of 16 MB a second,
while the copy made runs for it to merge. It then fell behind until it was promoted, and took the whole disk from the stream.

Copies now have a queue of their own, and each queue has half of the rate while both are in use. In the same model the merge gets 8. A share for each thread would have left it a seventeenth.

A copy used to pay for merges too, which also pay for themselves. It now pays [only for the rows that it writes](../ingest/verifying-by-sums.md), and for its spool as that is written and read. The spool is synced every 2 MB.

[The row index in key order](../ingest/the-row-index-in-key-order.md) has an entry of its own.
