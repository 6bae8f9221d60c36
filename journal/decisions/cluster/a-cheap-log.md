# A log sized by the data, and cheap on a replica

## Size

Every node kept 512 MiB of log, in files of 32 MiB, and let 128 MiB wait for a flush. The demo had 400 MB on disk for 12 MB of rows.

The log is kept so that a peer that was away needs no copy, and a log longer than the data is worse than a copy. It is now half the
data, from 16 MiB up. A file closes at an eighth of the log, so trimming is as fine-grained for a small log as for a large one. We
expected to shrink the row index too, but its merges already bound it by the data.

Ten minutes of the demo at 5,000 changes a second, sampled every 5 s on three voters. The figures are peaks, in MiB.

| Live rows | Store | Directory | Log | Row index | Store's files |
| --- | --- | --- | --- | --- | --- |
| 4.8 MB | Format 2 | 70 | 22 | 4 | 51 |
| 11.5 MB | Sorted runs | 81 | 22 | 15 | 53 |

## A replica's disk

A replica synced each batch before applying it, like a voter, though nobody counts on its disk.

| Option | Outcome |
| --- | --- |
| No log on a replica's disk | Nothing is written twice. But only the log says which entries the store holds, so every replica would need a whole copy after a cold start. It would save 3 to 4 MB/s of 125. |
| Write each batch, and never sync | Still a system call and a thread switch a batch, and the kernel decides when the disk is busy. |
| **Apply at once; write and sync 2 MiB, or a second's worth, at a time** | Chosen. The files keep every invariant that a voter's have. |

The written range then leaves the page cache, and a replica keeps at most 64 MiB. A crash can leave the store ahead of the log. The
replica then fetches those entries again, and needs a copy only if the cluster also made a cold start.

## A replica's CPU

We expected decoding and copying to matter. They hardly did. About a third of the two async threads' samples were the kernel switching
and waking threads, and the rest had no peak.

- Tokio woke its second worker whenever two tasks were runnable, which is every entry. One worker is enough for a runtime that only
  passes messages on.
- The applier was woken at the end of each batch, to find nothing more to do. It now waits for the next entry first.
- The blocking pool took turns among five threads. Applying has one of its own.
- A zstd context was made for each entry.

A replica with no tablets on two cores, 20,000 tablets' data, 25,000 changes a second, 30 s. Other work kept the machine's load at 37 to
83, and the store's own threads, which did not change, show how much that moves the figures.

| | Released | Bulk writes | And fewer wake-ups |
| --- | --- | --- | --- |
| Syncs a second, the store's included | 197 | 21 | |
| Thread switches a second, to receive, log and apply | 3,074 | 1,098 | 449 |
| Cores for that | 0.134 | 0.128 | 0.095 |
| Cores for the store's flushes and compaction | 0.079 | 0.115 | 0.123 |
| Load of the machine | 37 | 48 | 83 |

Pulling only every 10 ms would save about another 0.02 cores, by our estimate, and add up to 10 ms to every hop and to every new tablet's
read barrier. We did not take it.

With the store of sorted runs, the whole replica took 0.25 and 0.23 cores, at loads of 97 and 49. That misses the target of 0.15. In the
second run's profile, flushes and compaction took 0.14, applying 0.05 (a fifth of it zstd), and the network and the log 0.05. Those last
samples are spread over 360 functions, as they would be if each entry found the caches cold. We have no figure from a quiet machine.
