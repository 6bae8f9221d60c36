# A tablet's memory

## The problem

On the whole fleet, a replica grew from 170 MB to 1,050 MB for 12,600 tablets, and took 467,000 page faults in one wave. Faults
and the allocator's slow path were 30% of its download threads. The target was 450 MB for 15,000 tablets.

## The measurement

`bucketsync-fleet load --tablets 150000 --skew 0.5`, then `sync --shard 0/10 --state` and `write --bulk 6000000`. One tablet in ten
is one in each crew, so few buckets have two readers, as on one node of twenty. Each build under test is a read replica on two cores
of its own, and **all run at once**, behind one leader, with the same `wave --state` of 15,000 tablets in 60 s under 20,000 changes
a second. Runs one after another cannot be compared: each run's writes leave the tablets further behind.

It lacks two of the real conditions: the store is in memory, and the network is loopback. The machine has no instruction counters.
At its load of 100 to 270, CPU time varied by a tenth, resident size by 30 MB and faults by a twentieth.

The first run measured only starvation. A node lowers its own threads' priority, and shared one scheduling group with the tablets.

## Where it was

A sampled heap profile. The first column had only 8,000 tablets and 6,000 changes a second.

| Live MB | Before, 8,000 tablets | After names were packed, 15,000 |
| --- | --- | --- |
| Line cache | 98 | 5 |
| Followed buckets' heads and names | 65 | 73 |
| Sessions' lists of buckets | 28 | 51 |
| Connections: tasks, TLS, records | 50 | 110 |
| Block cache | 44 | 50 |
| The log's cache | 30 | 40 |
| Memtables | 5 | 48 |
| All | 348 | 416 |

## Each change

| After | Resident MB at the end | Peak | Faults, thousands |
| --- | --- | --- | --- |
| Nothing | 820, 847, 851 | 863, 880, 877 | 255 to 263 |
| Lines are kept only for four readers | 620 | 656 | 210 |
| A followed bucket takes 96 bytes, not 192 | 540 to 576; beside it, without: 615, 639 | 596 to 616; 668, 688 | 197 to 213 |
| The block cache is halved | 569; beside it, without: 567 | 612; 616 | 200 |
| jemalloc, with two arenas | 521; beside it, without: 569 | 522; 612 | 108 |

**The line cache** made 68,000 to 76,000 lines for 13,400 hits. It now makes 1,500 for 13,300. Nearly all hits had been a region's.
Three things filled it. A sample of all short lines was always kept, to learn whether keeping paid, and regions' hits then made it
look as if it did. Any line over 8 kB was kept. And a line was named by its bucket's head, so each write to a region left one
behind. The number of readers on the node says directly what the sample estimated, and a bucket now has one slot for its latest line.

A lone node, where all six readers of a work order come, took more CPU after these changes. In
`bench --launch 1 --tablets 3000 --only wave`, side by side, CPU went from 8.9, 7.2, 9.1, 8.8 and 13.3 s to 10.5, 8.2, 10.3, 10.3 and
13.6. We blamed this rule, since four readers now made a line and not one. So every line is also kept while a quarter of the node's
buckets have a second reader. On one node of twenty, an eighth do.

**That guess was wrong**, and so is the 13% in its commit: it won back little (12.6, 14.9 and 16.3 s against 12.6, 15.2 and 16.3). A lone
node on 32 cores still takes 4 to 10% more CPU in a wave than before, in 400 MB where it took 1,000. A profile shows no one cause, and
the builds also differ in how the store reads blocks. Two-core replicas show no such loss.

**The block cache's** 16 MB less is below what these runs can show. We saw no more CPU for it.

**Names.** A name that ends in a UUID is a shared prefix and 16 bytes, spelled out when it is wanted. The hash is worked out again
when a table grows. The published head of a bucket with unpublished ops, and its second follower, are boxed.

## The allocator

Each was preloaded into one build, after the names were packed.

| Allocator | Resident MB | Peak | Faults, thousands |
| --- | --- | --- | --- |
| mimalloc 3 | 540, 576 | 597, 613 | 201, 213 |
| …without its 4 MB pages | 576 | 607 | 199 |
| …and reclaiming pages across threads | 745 | 768 | 264 |
| mimalloc 2 | 614 | 627 | 459 |
| glibc | 635 | 635 | 110 |
| jemalloc 5.3, eight arenas | 517 | 525 | 167 |
| jemalloc 5.3, one arena | 476 | 514 | 117 |

mimalloc returns all free memory once a second, however lately it was freed, so each memtable was faulted in anew. A delay of 10 s
took faults from 224,000 to 159,000 and added 100 MB, or nothing without its 4 MB pages. But those are switched off only by a C flag
that every C dependency would get. Huge pages left a tenth of the faults for 50 MB more at 8,000 tablets, and no less CPU that we
could see. [They cost far more](memory-and-huge-pages.md) with many threads.

jemalloc returns memory by its age, and a block that one thread frees can be another's next. We feared for ingest, and were wrong:

| `bench --launch 1 --tablets 20000 --only ingest --backlog 1000000`, 32 cores, side by side | mimalloc | jemalloc 5.3, its default arenas |
| --- | --- | --- |
| CPU seconds | 18.5, 19.2, 19.2 | 17.8, 18.4, 18.5 |
| MB after the first copy | 601, 609, 635 | 453, 413, 413 |
| MB after the backlog | 647, 687, 672 | 342, 315, 419 |

Two arenas took no more CPU there than 128 (15.0 to 15.7 s against 15.4 to 16.8). In the wave, eight ended at 573 MB and two at 521.
It costs `make` and a minute of building.

## Left

In one last run, 5e751ae ended at 925 MB after 311,000 faults. Two replicas of the final build beside it ended at 528 and 553 MB, with
peaks of 572, after 120,000 and 126,000. Their CPU was 3.3 ms a tablet against 3.5, which is within the noise.

The target is missed. Sessions are 235 MB of it: half of a connection's 7 kB is TLS, and a bucket is still 80 bytes
in its session and 110 on the node. An idle session needs its positions but not its heads, which would save
about 20 MB. The log's cache and the memtables are as large on a replica that feeds nobody as on a leader.
