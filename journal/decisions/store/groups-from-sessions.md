# Groups from sessions

## The problem

A cloud disk allows a returning tablet 8 reads and 350 kB. [Groups](a-store-for-cloud-disks.md) met that only for buckets that
a one-level lookup had granted before the last survey. The same 40 buckets took 58 reads when the token listed them, 13 behind
two lookups, 41 when half were new, and 50 in a social graph. On the fleet, a night of turnover took Fieldline
to 8.4 reads. And buckets with the same parameters formed one block of any size: an idle tablet with 300 definitions read 906 MB.

A limit shaped every choice: 5e751ae must read a copy of an upgraded node's store.

## Pieces

The 906 MB had two causes. The block was larger than a shard of the cache, and the prefetch stopped at 1 MB, so each bucket read
the block again. A user with 100,000 write checkpoints has the same block, and so has a config of many global buckets.

| Option | Why not, or why |
| --- | --- |
| Split the block | 5e751ae looks in one block for a key, and would find some buckets empty, with no error. |
| Keep the rows outside a full block | A read for each changed bucket, and the heads alone are still unbounded. |
| Blocks of 8 kB everywhere, joined by the reader | It helps groups only, and costs Fieldline ten cache entries for one. |
| **An index of where a block can be cut** | Chosen. It follows the footer, where 5e751ae does not look. Each cut stores the block's running CRC, so any span can be checked, and the writer hashes no byte twice. |

It costs 40 bytes of memory for each 8 kB of a large block. It also made the rest safe to attempt: a bucket that lies in the
wrong group now costs 8 kB, where it cost the whole group. The first version read on for buckets of other lanes whenever it
was in a run's last block, which a test of the bytes for four visits caught.

## Adoption

The store hears of each session's buckets anyway, when it prefetches them. It keeps 4 MB of those lists, and of the lookup rows
that grant a bucket with no group.

| Option | Why not, or why |
| --- | --- |
| Give the lists to the survey | A survey reads the store twice and starts from nothing. A node sees a twentieth of the tablets each day, so it would forget more than it learned. |
| Place a new bucket as it is first flushed | A flush cannot know that a bucket is new without a read, and the table is one file. |
| **Amend the table, and have the survey keep what no lookup contradicts** | Chosen. The table is the memory, and survives restarts and copies. |

The hard part is when to take a bucket out of a group. Never, and a depot whose vans change is scattered for good. Always,
and a manager who reads one van of each depot breaks every depot. So it takes two different lists that agree, and more than
speak for staying. Lists that lie well are kept for that vote.

Moves used to scan the whole store. They now seek to the keys on which the two tables differ. Two costs showed only in a
profile. Each step adds a run to every lane, so a small move made 256 tiny files, and is now one step. And after any move, a
lane's merge looked every record up in the table, a tenth of the merges' CPU. It now does so only up to the last key that moved,
which for new buckets is the start of the lane.

Nested lookups needed no sessions, only an order. An inner lookup that came first founded a group of its own few buckets. It
now waits for a later pass, in which it has its readers' group.

## Where nothing clusters

A checkpoint lists every bucket's checksum, so an unchanged bucket costs a read unless its head is in memory.

| Option | Why not, or why |
| --- | --- |
| Pages of heads in each run | Every store would write 40 more bytes for each record, in every merge. |
| A cache of the heads of buckets that were followed | Each flush must correct it, and it is empty for the wave that follows a restart. |
| **An index for each run, made by reading it** | Chosen. A run never changes, so the index cannot go stale. Only a node whose sessions stay scattered pays. |

A record is found in it by a 64-bit key and a seeded 64-bit hash of its name.

## Results

One node, 75,000 buckets of five rows, 3,000 users with 40 buckets each, and two users to a depot of 50 buckets. Every user
syncs once, a row of each bucket changes, and the node is compacted and restarted. The page cache is dropped before each of
60 tablets. The reads are `bucketsync_store_reads`, and the bytes are what the kernel read. One run each, but for the last.

| Granted by | Reads | kB |
| --- | --- | --- |
| 40 subscriptions | 2.1 | 45 |
| Two lookups, one behind the other | 1.0 | 38 |
| A lookup, with 3 of the 40 in other depots | 4.1 | 72 |
| A lookup, with all 40 drawn at random, and 4 of them changed | 2.9 | 45 |
| Claims, at twice the size. These reads are all of the process's read calls. | 2.2 and 4.1, in two runs | 33 |

New buckets are covered by `tests/placement.rs`, where they take one read with the old ones. Adoption has not been measured
on the fleet. Filling and grouping 2 million buckets took 5.4 µs a row against 4.7 before, in one run side by side. The likely
cause is that each step of a move compares the two tables.

Not done: a changed bucket still reads each of its runs, although a tablet may need only the newest.
