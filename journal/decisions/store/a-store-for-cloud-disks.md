# A store for cloud disks

## The problem

The released store was fast only while it was in the page cache. With random UUID keys, turnover, TLS and a disk capped at
3,000 IOPS and 125 MiB/s, one two-core replica of ad2855b gave its 15,000 tablets a **wave p99 of 243 s**, with 12,241
refusals, and its connected tablets fell 29 s behind. The disk did 2,970 reads a second for the whole time. It held 7.6 GB for
4.5 GB of rows, and 1.5 GB of memory before a tablet connected.

## The roofline

A node's share of the wave is 250 tablets a second. With a third of the disk left for the log, flushes and merges, each may
have 8 reads and 350 kB. A tablet has about 40 buckets that changed overnight. So even one read a bucket is
five times too many. Compression cannot fix that, and neither can fewer pages for each bucket. Only putting a tablet's
buckets into the same read can.

## Options

| Option | Reads for a tablet | Why not, or why |
| --- | --- | --- |
| Pages of each bucket, listed in memory (ad2855b) | 27 | A bucket gets a new page with each flush, and 350 bytes of memory for ever. |
| The same, compressed, and read ahead when the node starts | none after 20 s | Nothing for a store larger than memory, or for a cache that is emptied without notice. Not built. |
| A copy of each user's buckets, side by side | 1 | Six copies of each work order. Not built. |
| Sorted runs, keyed by a hash of the name | over 12 for 16 buckets, in `tests/placement.rs` | Built: it is the store below 32 MB. One read for each bucket and run. |
| **Sorted runs, keyed by group** | 1 for each run; **2.4 from the disk** in the wave | Chosen. |

A general key-value library was ruled out early. A merge has to see all of a bucket's records together, to strip, fold and
prove; it needs readers' checkpoints; and the size of a block has to follow the groups.

## How it came to look as it does

**Heads are sums, so apply reads nothing.** Every op already named the PUT that it replaces, with its digest and size. So a
record can hold the change to the head rather than the head, as a merge operand does in RocksDB. That is what lets a bucket
that nobody follows cost no memory. The price: a page's sums count from its own start, and "adjoining pages agree" became "a
page's ops add up to what its record says".

**The first plan for groups read the sync config.** It followed the plan's routes from each lookup to its definitions, and
ran label propagation over 12 million edges. Two observations removed all of it. A lookup's row *is* the text of the
parameters that it grants, so hashing a bucket's parameters, and not its name, links the two with no config at all. It also
keeps one order's buckets together across definitions and deploys. And one greedy pass is enough: the second technician of a
crew shares 22 of 40 orders with the first. That needs no edge list.

The first greedy rule joined any group that held a member. The region is a member for 3,000 users, and so it would have glued
crews together. Hence the two guards: a quarter of the votes, and no bucket with over 64 readers.

**Moving a bucket needs no tombstone.** The key is a function of the placement, so a record at any other key is stale, and the
next full merge drops it. A moved bucket gets one *whole* record, which hides older ones should it ever move back. The
boundary between the old table and the new is one key in the root. Earlier sketches had spill files and a catch-up phase
under a long lock; rewriting the table for each batch would have written 1.5 GB.

**Pins became a list.** The old store stopped stripping at its oldest reader, so a trickling reader held everything written
since. Now a PUT is kept only if a reader's checkpoint lies between it and its successor, as an LSM tree treats snapshots.
Dropping a version in the middle of a chain would lose the link to the one before it, so the successor inherits that link.

**The bottom run has no filter.** Two bytes a bucket would have grown with every closed work order. A bucket that does not
exist now costs one read, and a write checkpoint shares its user's group so that it costs none.

## Row compression

79,000 of Fieldline's inspections, on a busy machine, best of five. The code is in the parent of "Remove the rival row codecs".

| Codec | Bytes a row | ns to pack | ns to unpack |
| --- | --- | --- | --- |
| None (the copy alone) | 375 | 392 | 2 |
| LZ4, 5 rows (ad2855b) | 224 | 736 | 110 |
| zstd 1 with a dictionary, 1 row | 152 | 2,649 | 770 |
| zstd 1 with a dictionary, 5 rows | 118 | 2,111 | 853 |
| zstd 1 with a dictionary, 330 rows (a group) | 104 | 1,352 | 300 |
| **Shapes and FSST, 1 row,** with its check | 112 | 1,813 | 536 |

I expected the custom codec to win on size and on speed. It wins on neither against zstd on a whole group. It was kept because
of what the table leaves out: an op is merged about five times, and a packed row is copied in each for nothing, where a zstd
block would cost 1,650 ns a row each time. A reader also unpacks only the rows that it sends.
That cost was [later measured](a-dictionary-that-forgets.md#would-zstd-do-with-no-dictionary-at-all): zstd doubles what a change costs the store.

## What was slow after the disk

The first wave on the new store took **98 s**, with the disk nearly idle. The profile had a fifth of the node in P-384
arithmetic.

1. I blamed the test certificate, which was P-384. A P-256 one gave 55 s, and the arithmetic was still there.
2. It was the key exchange. I put X25519 first in the provider's list: 47 s, and still there. rustls 0.23.49 ranks the groups by
   itself, post-quantum hybrids first and P-384 next, and `ring` has no hybrid.
3. Removing P-384 would have overruled a security decision for speed. `aws-lc-rs` has the hybrid that devices offer first, and it
   is also the fast one.

My own measuring script, which polled the clock from a shell loop, took another tenth of that node in the first two runs.

## Costs

- The first grouping of a 2.8 GB store wrote 13 GB: the moves, their merges, and the merges of the lanes that they left.
- The upgrade from format 2 took 56 s for 7 GB on a fast disk, and 133 s on the capped one. It holds the old manifest in memory.
- A `verify` now reads the whole store for its totals, where it used to read memory.
