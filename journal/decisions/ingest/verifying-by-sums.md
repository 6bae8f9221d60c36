# Verifying by sums, and what limits a copy on a slow disk

## The problem

`verify` of a table that is larger than memory spooled every row, read the row index three times, and wrote each key to a scratch file. It also paid the [gate](../store/one-gate-for-the-disk.md) for writes that it never makes:
1,700 bytes for a row of 320. A deploy paid the same, however little it added to a row.

## Options

| Option | Verdict |
| --- | --- |
| Sums for each bucket, against the store's heads | 100 million buckets do not fit in memory, and it would not check the row index. |
| Have the source sort by key, and merge | With random ids, that is a random read of the source's heap for each row. |
| Spool only a key and a digest for each row | 60 bytes moved for a row, in place of 220. Not built. |
| **Sums for 4,096 ranges of keys** | No scratch file, and one read of the records. A range that differs costs a second read of the source. |

[Earlier](comparing-in-key-order.md) we turned sums down, since a repair may find rows changed in every range. But `verify` nearly always finds none. The stream does change every range meanwhile, so the records come from a snapshot of the row index at the checkpoint, and
only the few rows that are newer there than in the source's snapshot have to be left out.

A row with more to it than its outputs puts its range in doubt. Once half of the ranges are, the pass is given up, which takes a joined table a few thousand rows.

Our first version sent the second pass's corrections from inside the stream of rows. That send kept its place in the channel's queue while nobody polled it, and the reader's next send waited behind it for ever.

## Measured

One run each, on a model of a default cloud volume, on a very busy machine. The sums and the new charges were not timed apart.

| Job | Rows/s |
| --- | --- |
| `verify` of 4 million narrow rows in 256 MB, with its scrub, and no writes | 267,000 |
| `verify` of 10 million rows of 320 bytes in 512 MB, beside 5,000 changes a second and the merges after a first copy | All rows were compared within 60 s, and the scrub had not ended. A tablet waited 0.3 s at most. |
| The first 60 s of a deploy there, with the time in which its spool filled | 24,000. A tablet waited 0.2 s at most. |
| The first copy of those rows in 256; 384; 512 MB | 83,000; 119,000; 136,000, with 5.1; 3.4; 3.3 bytes moved for each kept |

## What stands in the way

These floors are by arithmetic, for rows of 320 bytes with random keys, of which a node keeps 240: 160 in the store and 80 in the row index. A default cloud volume moves 131 MB a second.

| Job | Bytes moved for a row | Floor, rows/s | Target |
| --- | --- | --- | --- |
| `verify` | 80 for the sums, and then 240 for the scrub | 410,000 | 250,000 |
| A deploy | 220 spooled, 80 looked up, 360 for the log and flushes, and about 640 for merges | 100,000, with nothing left for the stream | 100,000 |
| A first copy | 900, as measured at 3 million rows | 145,000 | 250,000 |

**`verify`** scrubs each node's files only after the source has been read. Doing both at once is the next step, and needs a new question between nodes.

**A deploy** writes every record again, since a record lists all of its row's outputs. Keeping each definition's outputs under a key of their own would leave the old records unread, at the price of a second lookup for every change.

**A first copy** of 3 million rows in 256 MB moved 3.75 times what it kept: 1.9 written to the store and the row index, and so about 0.9 read by their merges and 0.9 for the log. Sorted files in place of the log were not built. They would leave about 2.8, and not 2.
With 24 bytes of memory a row, random keys need an external sort, which writes, reads and writes each byte. A figure of 2 means serving from some 300 unmerged runs, or having the source sort.

With no cap and 16 GB, 10 million rows were copied at 589,000 and 614,000 a second on 16 cores of a quiet machine. We did not work on that.
