# What a change costs the store

## The problem

A change costs a replica 8 to 14 µs, and the aim is 4. **The aim is missed.** This entry
says where the time goes, what each lever is worth, and what would reach it.

## Measuring

`bucketsync-drill churn` had no UUIDs and no readers, so it packed other rows than a node does and made no groups. It now has
Fieldline's. With threads, what gets merged depends on the disk's mood: one build wrote 2.8 to 3.7 bytes for each byte changed.
`--in-turn` flushes and merges between entries, so every run does the same work. Builds then ran side by side on a busy 32-core
machine. Two copies of one build agree to 0.02 µs, and nine builds at once to about 0.1.

The first profile came from a build with LTO off, and blamed `memmove` and array helpers that the shipped build inlines.

## Where it goes

A replica of 5e751ae with no tablets, at 25,000 changes a second on 20,000 tablets' data, in two runs:

| Thread | µs a change | Of which |
| --- | --- | --- |
| Receiving and logging | 1.5 to 3.8 | Thread switches and the socket. In a small store, also the flushes that trimming the log asks for. |
| Applying | 1.4 to 2.0 | zstd 0.35, page faults 0.35, the memtable's cache misses 0.3, switches 0.2 |
| Flushing | 1.8 to 2.3 | FSST 0.45, decoding again to check 0.35, the rest of packing 0.4, cache misses 0.25, the kernel 0.5 |
| Merging | 1.3 to 2.5 | The kernel a third, parsing and proving a third |
| In all | 7.9 and 9.1 | |

The store alone, at 2 million buckets, takes 3.8 µs: 0.35 to apply, 2.1 to flush and 1.4 to merge. It takes 3.7 now, which is the
same. Applying costs a real node four times what it costs the drill, because its entries are small, compressed, and meet cold caches.

## The roofline

A change is 450 bytes that must be decrypted and decompressed (0.4 µs) and logged (0.1), and two cache misses in the memtable
(0.2). It becomes 150 bytes that are written four times and read three, at about 1 ns a byte through the page cache (0.7), and
parsed in each of those merges (0.3). That is 1.7 µs, or 2.9 if the replica also packs and checks the row, with no thread ever
woken. So 4 needs both rows that come packed, and far fewer wakes for each entry.

## Each lever by itself

`churn --buckets 500000 --overwrites 3 --rate 0 --in-turn`. The code is in "Try rival ways to store a change, each behind a
variable", unless another commit is named.

| Change | µs a change, from about 3.5 | Why it was not kept |
| --- | --- | --- |
| Rows come packed from the leader. A mock, so an upper bound. | −1.2 | The one large gain, and not built. The dictionary would become replicated state, with a new form of entry, and users' text in it would have to be [erased](a-dictionary-that-forgets.md) on all nodes in step. |
| No check of a packed row | −0.4 | It is what keeps a fault in the codec from becoming a wrong row with a right checksum. |
| An upper run waits for three times its size, and not once | −0.1, and −0.2 at a million buckets | A tablet takes 0.5 to 0.8 more reads. On the fleet a read costs about 100 µs, so in a wave that is a loss. Six times gained no more. |
| No proof in upper merges | −0.1 | Joining upper runs with no parsing could gain about as much again, by the profile. It would also stop them from stripping. |
| A quarter of the store may be waste, and not a fifth | −0.1 | The store is 4% larger, and is near its limit. |
| zstd on whole blocks | +3.3 | [Every merge compresses again](a-dictionary-that-forgets.md#would-zstd-do-with-no-dictionary-at-all). |
| Pack in the log's order, then sort ("Try packing a flush's rows in the order of the log") | +0.05 | The extra copy costs what the misses did. |
| Reuse a memtable's tables ("Reuse a memtable's tables for the next") | None. On real replicas, 1.27 and 1.43 to apply, against 1.36 and 1.35. | |

The guess had been that merging less often would gain a microsecond. A model of the policy shows why not: a flush is a
two-hundredth of a lane, and the present rule already copies an op only 2.6 times above the bottom. Halving that takes twice
the runs.

What the fleet needed was not a cheaper merge but a later one. A replica opened half as many sessions while a large merge ran.
Those now [wait while tablets queue](../../../docs/storage.md#merges). Small ones go on, since a wave of 90 s would otherwise add 25
runs to each lane, and about six reads to each tablet. That has not been measured on the fleet.

## Two later gains in the flush

One build had a switch for each. The drill's runs differ by 0.05 µs, so a profile of two real replicas in the same wave decided, with
the unchanged decoder as the yardstick.

| Change | The drill: µs to flush, from 1.89 | Samples on a replica | Gain, µs |
| --- | --- | --- | --- |
| FSST works on four parts of a text in turns, not two | 1.75 | 266 to 189 | 0.12 |
| The flush prefetches each row a few ops ahead, where it read 32 buckets' rows and waited | 1.86 | 120 to 67 | 0.08 |

Cutting every text in four cost about 5 bytes of a 45-byte one, which a test caught. A part is now at least 16 bytes.

With these and [a feed in batches](../cluster/feeding-in-batches.md), a replica with no tablets took 6.6 to 7.7 µs where it had taken 7.6 to 8.1, on a machine
several times as busy as it has cores. Receiving is 1.3 to 1.8, applying 1.0, flushing 1.9 to 2.1, merging 1.8 to 2.7 and timers 0.3. **The aim of 4
is still missed.** Two fifths of the merges' time is the kernel's, most of it the first touch of pages that the virtual machine has given back to its
host. What is left to gain is still the packing, which only the leader could take over.

## The store's earlier optimisations

Five commits before 5e751ae had no figures. Each was built with today's drill, and all ran at once, three times:
`churn --buckets 200000 --overwrites 4 --rate 0 --in-turn`.

| Commit | What it did | Median µs a change | Gain |
| --- | --- | --- | --- |
| Before | | 4.64 | |
| 0215014 | An FSST compressor with no branches, word-wise parsing, and an arena for entries | 4.20 | 0.45, nearly all in the flush |
| 39778d4 | A merge parses into reused buffers | 3.94 | 0.25, in merges |
| 0d7dccd | A flush touches each bucket's ops once, and warms them | 3.65 | 0.3, in the flush |
| 0163f5c, 5e751ae | Fewer allocations for a line | | Not resolved: reading a bucket took 5.2 to 6.6 µs with and without. Their aim was the whole download, which this drill does not make. |

The arena, taken out alone, changed nothing. The process took 31 to 34 s of CPU with and without it, and at 25,000 changes a
second 10.5 and 10.9 s with it, and 10.3 and 10.4 s without. It is removed. Those runs used mimalloc.

## A later profile

The aims became 3 µs on a replica and 12 on the leader. **Both are missed, and nothing here lowers either.** One run of
`bucketsync-fleet share --only changes --tablets 3000 --rate 25000 --seconds 40`, on a busy machine, gave 5.7 and 15.6:

| Work | Replica, µs | Leader | Floor, from the roofline above |
| --- | --- | --- | --- |
| Receiving or sending, and the log | 1.0 | 4.9, of which zstd 1.8 | 0.5, with unpacking |
| Applying | 1.0, of which zstd 0.4 | 0.9 | 0.2 |
| Flushing | 2.0, of which packing and its check 1.3 | 1.9 | 1.2, or none if rows came packed |
| Merging | 1.5 | 1.4 | 1.0, with the flush's writes |
| Ingest and the row index | | 6.3 | |

So 3 is the floor itself while a replica packs its rows, and packing on the leader would reach about 4.4. We worked that out further, and again left it. An entry could carry the shapes and symbols
that it uses, and a replica could add them to its own dictionary by content. But a leader that has not yet erased would then put erased text back into a replica that has. Training anew
in each era avoids that, and adds a shape for each table each hour, which old rows keep alive. The gain would be 0.03 of a node's two cores.

| Tried | Gain by itself |
| --- | --- |
| Varints with no branch for each byte (f71bb603) | None: 2.98, 3.02 and 3.13 µs against 2.95, 3.04 and 3.12, side by side, in `churn --buckets 150000 --overwrites 4 --rate 0 --in-turn`. We had blamed their branches for the time in page directories. |
| Entries at zstd level -1 | On 322 real entries, 0.81 µs to pack a change and 0.22 to unpack it, against 1.15 and 0.36. But it is 174 bytes, not 136, on every link and disk. Not taken. |
| The same, with Huffman codes | 0.99 and 0.35, and 140 bytes. That is within the noise of that measurement. |
| A full memtable is flushed by up to four threads | No less CPU, but a store [fills](merging-in-segments.md#measured) 1.8 times as fast. Kept. Each thread has a copy of the dictionary, and hands any row that would teach it something to the one that learns. |

Rows have since been [packed on the leader](packing-on-the-leader.md).
