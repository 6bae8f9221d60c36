# Long lines that tablets share

## The problem

[Long lines](lines-for-the-device.md) made the device three times as fast, and the server ten times as dear for a bucket that many
tablets have. Each tablet's lines were cut by its own speed, so each was unpacked, sorted, encoded and compressed anew: 1.2 CPU s for
500,000 rows, where shared short lines had cost 0.12. The floor is a copy of 42 MB to the socket.

## Where to cut

| Option | Outcome |
| --- | --- |
| One size for all | 12 MiB is minutes on a slow link, and all of it is lost at a cut. |
| At op ids that are multiples of a power of two | The same for resumed downloads too. But a bucket's ops are spread unevenly over the ids, so sizes would be unbounded. |
| **Where the bytes since the bucket's start pass a multiple of the size, with sizes that halve** | Chosen. |

A line may begin only where one of its size could end. The lines that can occur then form one binary tree, and a tablet that doubles its
lines as it goes walks up that tree's left edge. Tablets of any speed meet again at the next common cut.

## When a kept line may be sent

| Option | Outcome |
| --- | --- |
| While the bucket's head is the same | Nothing is read. But one write voids every line. |
| Always, followed by the ops that came since | Correct by checksums, as for a resumed download. But a user who joined later would be sent rows that had already left the bucket. Refused. |
| **When the tablet's own next ops are the same** | Chosen. Its cursor passes over the pages' directories without reading a row, and the fingerprints are compared. |

We had expected to need the first as well, as a fast path. The comparison turned out cheap enough. A slot holds one line, and a stale one
is replaced, so a busy bucket does not flood the cache. The cache has four shards now: with one for every quarter of a core, none had
room for a long line.

## Results

One bucket of 500,000 rows of 330 bytes with UUID ids, BSON and gzip, one node on four cores of a busy machine. Server CPU seconds for
each tablet:

| | 5e751ae | Now |
| --- | --- | --- |
| The first | 0.89 | 0.77 |
| The next, in three runs of five | 0.86, 1.17, 0.82 | 0.080, 0.072, 0.056 |
| Twenty at once | 0.30, partly in short lines | 0.064 |
| One row updated before each | 1.13 | 0.17 |

The aim was 0.1. The device's [speed is unchanged](fragments-for-slow-links.md#results).

## What is not shared

- A download that resumes, or that gives way to a newer checkpoint, no longer knows how many bytes lie before it. It makes its own long
  lines, or takes short ones while the node is busy.
- Where some row of every line changes between two tablets, each line is made again, as before.
- A bucket that is larger than the cache is shared only in part.
