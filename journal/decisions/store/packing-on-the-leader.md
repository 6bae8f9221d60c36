# Packing a row once, on the leader

## The problem

Every node pays for every write, on the two cores that serve the wave. A change cost a replica about 6 µs against a target of 3,
and the leader about 17 against 12. [The last look](what-a-change-costs-the-store.md#a-later-profile) found that 3 was the floor itself
while each replica packed its rows. It left packing on the leader unbuilt twice, for the same three reasons: the dictionary would become
replicated state, erased text would travel in it, and the previous release could not read the entries.

## The design

| Obstacle | Options | Choice |
| --- | --- | --- |
| Each store has its own dictionary | Replicate one dictionary through the log, so that every prune is a decision of the cluster. Send changes to it, so that an entry needs earlier ones. Or let **each entry carry the excerpt that its rows use**. | The last. An entry can be read alone, after a copy, from the archive, or under a new leader. A flush adds the excerpt to its own dictionary by content, and changes one byte of each row. |
| A leader that has not erased yet | Train anew in each era, or **send only the symbols that the entry's rows use** | The second. Such a symbol is a part of those rows, which is already the rule that [a store's dictionary](a-dictionary-that-forgets.md) keeps. The check of each packed row decodes it anyway, and notes its codes. |
| Who learns | A second learner on the leader, or **the store's own dictionary, read only** | The second. A row that would teach it something travels plain, and every flush learns from it as before. |
| Release 0.3 | Wait until every node is upgraded, or **unpack for each old peer** | The second. A silent replica may be an old one, so [nobody knows when an upgrade has ended](../../bugs/upgrades/bug-the-end-of-an-upgrade-was-assumed.md). A puller says that it reads packed entries. A voter is sent a request that 0.3 refuses, and then plain entries for 30 s. |

Only the chosen options were built. An entry under 32 kB stays plain, since its excerpt could be a large part of it, and a load that makes
such entries costs little anyway.

## Each change by itself

`bucketsync-fleet share --only changes --tablets 3000 --rate 25000 --seconds 40`, on a 32-core AMD EPYC virtual machine that ran nothing else.
Two variants ran at once on 16 cores each, and the pairs took turns. One build had a switch for each change. The followers' CPU was read
from `/proc`. Figures are µs of CPU for a change, and no run found a wrong row.

| Build | Replica | Followers, the mean of two | Leader |
| --- | --- | --- | --- |
| Before | 6.70; 6.40; 6.34 | 9.05; 8.68; 8.49 | 18.1; 17.2; 17.1 |
| Rows are packed on the leader | 4.46; 4.12; 4.04 | 7.15; 6.84; 6.85 | 17.1; 16.2; 16.5 |
| And a busy two-core leader seals an entry every 40 ms | 4.17; 3.75; 3.67 | 5.87; 5.47; 5.51 | 15.5; 14.2; 14.1 |
| And the three small changes below | 4.70; 3.82; 3.71 | 5.87; 5.46; 5.39 | 15.1; 14.0; 14.1 |

**Packing** gained 2.3 µs on a replica, where a mock had promised at most 1.2. The mock counted the packing alone. A packed memtable also holds
nearly twice as many changes, so there are fewer flushes, files and merges. The flush went from 2.2 µs to 0.5, and merges from 1.45 to 1.1.

**Fewer entries.** The leader made about 70 a second, and now makes 25. It gained 2.1 µs, so an entry costs it over a millisecond whatever its size:
about 16 thread wakes, a read of the catalog, a sync, and cold caches. The earlier rule waited only once the open entry was large, so
the first part of each read of the stream left by itself. The price is up to 35 ms more before a commit is sealed, on a leader with two cores and over
about 7,000 changes a second. Replicas get some of that back, since a feeder holds nothing that comes 20 ms after the last batch.

| Small change | Gain, by its own thread |
| --- | --- |
| A memtable's cache misses overlap, 64 buckets at a time | Applying: 0.82 µs to 0.74 on a replica, and 0.83 to 0.74 on the leader |
| The allocator's watch sleeps longer while memory is plentiful | About 20 wakes a second of 64 on its thread, which is under 0.05 µs |
| "Write files half a megabyte at a time" | None, so it is removed. In a loop, writes of 2 MB took 2.1 ns a byte and those of 512 kB 1.0 to 1.2, as a virtual machine hands large free blocks back to its host. A node showed nothing of it. |

Together they do not show in a replica's total.

## The floor, and what is left

**Both targets are still missed:** 3.8 against 3, and 14.1 against 12. The floors are estimates, from the bytes moved and the profile.

| A replica's work | µs | Floor | The floor counts |
| --- | --- | --- | --- |
| Receiving and the log | 1.0 | 0.25 | 140 bytes decrypted, checked and written, and 25 wakes a second |
| Applying | 0.75 | 0.3 | Decompressing, parsing and two overlapped cache misses |
| Flushing | 0.5 | 0.25 | Sorting, and 150 bytes copied and written |
| Merging | 1.2 | 0.7 | 2.6 times read, parsed, proved and written |
| Other threads' timers | 0.3 | 0 | |
| All | 3.8 | 1.5 | |

Over half of the first line is not per change at all. A replica's gossip, probes and timers wake a thread about 200 times a second, and on
these machines a wake from idle costs 50 to 100 µs. With the other timers that is about 0.8 µs, or 0.02 cores, at any rate of writes. Gossip is the failure
detector's clock and spreads the loads, so we left it alone.

| The leader's work | µs | Floor | |
| --- | --- | --- | --- |
| Packing, compressing, the log and two followers | 5.0 | 2.3 | Packing and its check are 1.0, zstd 0.5, and sending and writing 0.8 |
| Rules, digests and reading the row index | 3.2 | 2.5 | A row that the index's buffer lacks takes a `pread` |
| The ordered stage, and the stream | 2.7 | 1.3 | Its profile is flat. The largest part, 0.4, is copying rows that another core wrote. |
| Its own store and row index | 2.9 | 1.7 | |
| Timers | 0.3 | 0 | |
| All | 14.1 | 7.8 | |

## What we tried or weighed, and did not keep

| Option | Outcome |
| --- | --- |
| Packed entries at zstd level -5 | About 0.1 µs less to apply, and 10% more bytes on every link, in one run on a busy machine. At level 1 they are about as large as plain entries were, 140 bytes a change with the excerpts. We had expected them to be 40% larger. |
| No log on a replica's disk, or one written with `O_DIRECT` | Not built. A direct write took 0.19 ns a byte against 0.55 to 2, so at most 0.3 µs, and the log's records are not aligned. |
| Merges that copy blocks | Not built. Keys are hashes, so each block of a merge has records of every run, and a record that is alone is already copied as it is. |
| Merges that wait for busy cores, and not only for a queue of tablets | Not built. Large ones [wait already](../../../docs/storage.md#merges) once tablets do. |

## What it costs elsewhere

- A live update unpacks its rows, about 0.2 µs each, unless its line is shared. They used to lie plain in the memtable.
- Packing is now before the commit, about 1 ms for an entry of 1,000 changes.
- A value of 2 kB or more is compressed by itself before the entry is. So two near copies of one in the same entry no longer share bytes on the wire.
- While old nodes remain, a sender decompresses, unpacks and compresses each entry for each of them.

## Checks

`packed_entries.rs` has leaders with other dictionaries, the limit on them, and a leader that has not erased. The drill and the simulation pack
their entries too. Two runs of `share` at 15,000 changes a second had a new leader, a replica of fd7b372, and in one a follower of it too. No wrong row was
among 186,000 compared in each. No automatic test runs the old program.
