# Laps, and fewer thread switches

## The problem

[Small fixes](../../measurements/one-nodes-share.md) had left two cores at 1,416 cold tablets a second and a live update at 37 µs, with a flat profile. We meant to lay the work out anew: one loop for each core, which owns its connections,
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

## What it gained

`share --voters 1 --only live --seconds 4 --seed 21 --replica-builds`, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. *Before* is the same tree without these changes, on the same data. No run found a wrong answer.

| | fd7b372 | Before | After | After, with laps not spaced | After, with preemption |
| --- | --- | --- | --- | --- | --- |
| Cold tablets a second | 1,273; 1,310; 1,365 | 1,266; 1,407; 1,399 | 1,501; 1,425; 1,541 | 1,295 | 1,481 |
| µs for each | 1,510; 1,454; 1,419 | 1,488; 1,356; 1,370 | 1,279; 1,356; 1,262 | 1,495 | 1,311 |
| Thread switches for each | 4.1; 4.0; 4.0 | 4.0; 3.8; 3.8 | 2.0; 1.8; 1.8 | 2.0 | 3.5 |
| Packets for each, with the herd's live updates | 19.3; 18.4; 19.4 | 20.2; 18.8; 19.1 | 18.1; 18.5; 18.1 | 19.5 | 19.3 |
| A live update, µs | 41.1; 42.7; 36.4 | 29.6; 29.9; 31.1 | 31.1; 35.8; 29.1 | 29.9 | 36.4 |
| Thread switches for each | 0.25; 0.27; 0.23 | 0.15; 0.22; 0.23 | 0.19; 0.13; 0.13 | 0.14 | 0.20 |
| Commit to tablet p99, ms | 83; 82; 83 | 113; 93; 90 | 102; 107; 102 | 91 | 99 |
| Cold tablets a second, on eight cores | | | 4,158; 4,443; 4,316 | | |

**All three targets are still missed:** 1.15 times fd7b372, 31 µs, and 2.9 times on eight cores.

- Together the changes gain 7% in the herd. The last two columns are one run each, so they cannot divide that. Only the halved switches are plainly `SCHED_BATCH`'s. On a busy machine that alone took a tablet from 1,335 to 1,073 µs, and from 1,209 to 1,146.
- **Laps gain nothing that we could measure for a live update,** and add about 10 ms to its p99. We had blamed wakes from idle and lost batching for the quiet machine's figure, but an update had only 0.2 switches to begin with. It is two packets, as it was.
  The busy machine's 20 µs is not explained. The same loop of deflate took 110 or 165 µs on one core from one minute to the next, so comparing machines says little. Laps stay because they took over from the busy node's timed batches, which the fleet had shown to pay.
- In the profiles, the TLS buffers took 4 µs of zeroing off a tablet, and one pass took a fifth off following, which is 7 µs. A tablet on eight cores still takes 28% longer on the catch-up threads, so the shared locks and counters that we removed were not the main cause.
- On 20 two-core nodes, one run each, the wave's p99 went from 0.70 to 0.60 s, and commits' from 0.38 to 0.39. **The serving threads' CPU did not change:** 0.67 cores, and then 0.66.

## The floors

In thousandths of a core of that machine, at the wave's end: 250 arrivals, 6,750 live updates and 25,000 changes a second. Floors are [`share`'s loops](../../measurements/one-nodes-share.md#the-floors), with warm caches. A tablet's time is the herd's, divided by the first table's profile.

| Work | Floor, µs each | Floor | Takes | Times |
| --- | --- | --- | --- | --- |
| Live updates | 7.1 | 48 | 210 | 4.4 |
| Handshakes and tokens | 110 + 62 | 43 | about 55 | 1.3 |
| Log, apply, flush and merge | 0.95 | 24 | 160 | 6.7 |
| Finding, reading and following buckets | 108 | 27 | about 95 | 3.5 |
| Sessions, allocation and sending | 42 + 4 | 12 | about 80 | 7 |
| Unpacking, encoding and deflate | 223, for deflate alone | 56 | about 75 | 1.3 |
| All | | 210 | 675 | 3.2 |

No line is within a quarter of its floor. The kernel's write to a cold socket took 11 µs in our profiles, so an update of 18 leaves 7 for all that takes 20 now.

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
