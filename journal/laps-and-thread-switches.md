# Laps, and fewer thread switches

## The problem

[Small fixes](one-nodes-share.md) had left two cores at 1,416 cold tablets a second and a live update at 37 µs, with a flat profile. We meant to lay the work out anew: one loop for each core, which owns its connections,
and one fair queue. First we asked the profile how much the layout costs.

| µs, from call graphs of `share --only live` | A cold tablet | A live update |
| --- | --- | --- |
| Switching and waking threads, with the simulator's wakes that loopback charges to us | 85 | 5 |
| Cryptography | 165 | 1 |
| Deflate | 165 | 1.5 |
| Unpacking rows and writing lines | 85 | 0.5 |
| The kernel's cold reads, without their switches | 90 | |
| The kernel's sockets, without their wakes | 75 | 11 |
| Finding and following buckets, rules and cursors | 230 | 5 |
| The allocator and page faults | 55 | 1 |
| All else on the serving threads | 145 | 6 |
| **All on the serving threads** | **1,095** | **31** |

So a perfect layout would save under a tenth of a tablet, and a sixth of an update. Most of that could be had with the threads that there are. **The loop for each core and the one queue were not built.** Both still need a
read that never blocks, and a submitted read would save only the sleep: a cold read of 32 kB takes 44 µs of CPU, and 31 with `O_DIRECT`.

## What changed

- **Serving threads do not preempt each other** (`SCHED_BATCH`). Each finished step, packet and disk read used to take the core from a thread in the middle of a download. Now a thread that wakes waits for the slice to end, and then finds
  several things to do. An idle core takes it at once, so a quiet node is as quick as before.
- **Laps.** A lap takes all updates that were due at its start, seals them, and writes them back to back at its end. Before, only a node at 85% of its CPU wrote in batches, by two timers. Laps are spaced by the rate of *small* updates, over
  the CPU that is left. A crowd is a batch already, and counting it would make a bystander wait beside it. A rest in proportion to the last lap's time was rejected on paper: it settles at zero or at its limit.
- **Keepalives fall due on a grid.** Each stream's timer fires every 20 s even if updates have carried its notice, which woke a node with 15,000 tablets 750 times a second. It is now six. The runs here end before those timers fire, so **this is not measured.**
- **TLS records are sealed in a thread's own memory,** and only what the socket refuses is kept.
- **A tablet's buckets are followed in one pass,** under one lock, and its lines are read from one set of layers. The table of followed buckets keeps their hashes, for 12 bytes more each. Lines are counted in memory that threads do not share.

RESULTS

## What we tried and did not keep

Deflate's times are the best of 60 over 53 made-up downloads of 95 kB, which took 110 µs and came to 24.1 kB.

| Try | Result | Why not |
| --- | --- | --- |
| Deflate's search in four passes with no branch, in AVX2 | 74 µs, and 5.7% more bytes. Looking up every word: 90 to 105 µs, and 3% more. | 3% of a tablet, for unsafe code and larger downloads |
| Going on at a match's usual length, so that the next lookup need not wait for the comparison | 109 to 118 µs, and 1 to 3% more bytes | We had taken the search to be bound by that chain |
| Words' starts in a list | 110 µs | No gain |
| SSE2's own instruction for the bitmap, and for comparing | 109 µs against 114 | Half a per cent of a tablet |
| Large blocks in jemalloc's thread caches | The allocator took 0.31 of the search's time, against 0.27 | No gain, in one run on a busy machine |
| Huge pages | Page faults took 40 µs a tablet, against 17 | The same |
| Cold reads with `RWF_DONTCACHE` | 38 to 45 µs a read, against 44 to 55 | A crew's second tablet would read its block again |

## A wrong guess about the fleet

On our virtual machines a new page takes 2 µs while the host backs it, and 10 once the process has used those up. A cold tablet fills about 25 pages of the page cache, so we reckoned that faults in the host took 6% of a fleet's node, and
meant to read around the cache. A profile of a fleet's replica then showed 4% for all of its reads, and 1.5% for the copy in which such faults would fall. We left the reads alone.
