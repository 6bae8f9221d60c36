# What a served row costs

## The problem

The aim is 425,000 rows for each CPU second of a wave, with gzip. [It stood at 132,000](../../measurements/against-the-peer.md), and the
guess was that deflate and page reads were the cost. In that wave of 600 tablets, deflate was 12% of the profile. The
top entry was the kernel switching threads: 11,000 times in all, at 50 microseconds or more each on this virtual machine.

## Waking fewer threads

| Wake | Now |
| --- | --- |
| To a download thread and back | A download's first step runs in place while nothing waits. A step over 5 ms, as with cold caches, sends the next ones to the pool. A session stops short of any long scan, so that never runs in place. |
| hyper waking its own task, which makes Tokio rouse a second worker | The task polled again by itself, until that was measured alone: see below. |
| The barrier's round through Raft | A node with no peer port compares two numbers. **A cluster still pays for this one.** |
| Readiness, polled 50 times a second on two threads | Four times on one, and at once when touch is lost. |

The serving threads were then scheduled 840 times in that wave, against 5,800. One runtime for each core would save the
same wakes, but a read that blocks would stall all of its tablets, so it was not built.

Those four changes were measured together. The second, a wrapper around hyper's waker, was later measured alone: one
binary, with and without it in turn, on 32 cores with a load average near 40.

| | With | Without |
| --- | --- | --- |
| Reconnects for each CPU second, over TLS, five runs | 514 to 644, median 575 | 511 to 592, median 557 |
| CPU seconds for a light wave of 600 tablets, four runs | 2.47 to 2.99, mean 2.77 | 2.63 to 3.02, mean 2.83 |

The 2 to 3% between them is well inside the spread of either, so its 81 lines of atomics were deleted.

## Sharing short lines

Six tablets read each work order, and each read its pages, checked them, decompressed them, found the dead ops and encoded
the rest. That was a third of a larger wave.

| What to keep | |
| --- | --- |
| Compressed lines | It would save deflate too. But pieces of 4 kB compress to 40.0% and pieces of 100 kB to 29.8%: a third more to download. |
| Decoded pages | Not built. Choosing and encoding the ops would remain. |
| **Encoded lines, compressed later with their neighbours** | Chosen. The download is no larger. |

A line is found by its bucket's head, before anything is read. Tablets stop at different checkpoints, so the position cannot
be in the key: that would hit only in the benchmark, where all stop at one. Instead a line records the range of positions
between two of the bucket's ops, stripped ones included. Widening that range on purpose fails both random drills.

Keeping every line made buckets with a single reader slower: the profile showed about a tenth in page faults and inserts.
A node of a large fleet is nearly in that case. So an eighth of the lines is always kept, and the rest only while that
eighth is found again one time in five.

## Deflate stayed as it was

It is now a quarter to a third of the wave. Best of 15 on one busy core, in pieces of 100 kB of Fieldline's BSON:

| Matcher | ns a byte, old and new | Size |
| --- | --- | --- |
| Only at the starts of words, with hardly a branch (04d6446) | 2.38, 2.44 | 7% larger, and it misses runs of one byte, which fails a test |
| Every second byte, widening matches backwards | 2.15, 2.22 | 1% larger |
| Every third byte | 2.14, 2.16 | 4% larger |

NDJSON and three other kinds of rows gained at most 13%. The guess had been that mispredicted branches were the limit.

## Sending less

Clients read neither `after`, `next_after` nor `has_more`, and assume priority 3. But the older Kotlin client cannot parse a
line without the first two, so they are left out only for a request with `streams`. The simulated tablets now send that, as
current SDKs do. A catch-up also needs no closing MOVE, since its last op can carry the checksum.

A night's amplification fell from 1.09 to 1.06, and for `many-buckets` from 1.63 to 1.51, **which is still over 1.3.** The
protocol makes a connection list all 998 buckets. About 0.12 of it is the digests that only sampled tablets ask for, by
their size. Leaving `subscriptions` out of unchanged buckets would save about 0.06, but apps' status by stream depends on
them. `count` drives progress. After gzip the figure is 0.39.

The 1.32 of `big-rows` was the sample's, of one or two tablets that were ten changes behind. Such samples gave 1.00 and 1.24
with one build, and a sample of 30% gave 1.00.

## Results

One node pinned to four cores, BSON with gzip. Old (79a384c) and new builds ran alternately, at load averages of 18 to 75.
The commands are those of the [comparison](../../measurements/figures-of-earlier-releases.md#against-powersync-service); the larger wave has
`--tablets 3000` and the default night. PowerSync Service was not run again.

| Rows per CPU second | Old | New | MB sent, old and new |
| --- | --- | --- | --- |
| Night's wave, 600 tablets | 113,900; 146,200; 138,100 | 204,300; 191,200; 207,200 | 22.7, 22.2 |
| Night's wave, 3,000 tablets | 246,900; 229,200; 259,700 | 431,800; 408,800; 435,100 | 177, 173 |
| Buckets with a single reader | 120,500; 127,500; 127,500 | 165,800; 174,500; 161,700 | 10.0, 9.9 |

An idle tablet took 5.2 and 8.1 kB, against 8.5.

**The aim is missed in the wave that it was set for:** 204,000 is 14.5 times the peer's 14,100. The larger wave passes
425,000, but the peer has no figure for it. Single readers are at 33 times.

The small wave may cost 0.35 s, and costs 0.73. Of that, 0.2 s is not serving: Raft's and ingest's timers, and the night's
last flush. Deflate is about 0.13 s. The rest is flat, with no part over 8%: the socket, following 43 buckets, the lookups,
the request and the token.
