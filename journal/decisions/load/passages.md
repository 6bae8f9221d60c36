# Passages: lines that a crowd shares

## The problem

No line of under 8 kB was shared in a live update. So when tablets read the same few hundred buckets, and those changed together, each tablet read, encoded and deflated each bucket's op for itself, at 2.3 µs each.
The scenario `price-lists` shows it. With 1,500 tills on two cores, a commit took a second of CPU.

## The design

A passage is found by its *recipe*, which lists all that its bytes depend on. Nothing invalidates one. There are three kinds, tried in this order.

| Kind | Its recipe has | It serves |
| --- | --- | --- |
| A whole update, compressed | The checkpoint, the write checkpoint, and each changed bucket's head, position, priority and subscriptions | A region's notice |
| The data lines of 8 to 64 consecutive buckets, compressed | Their heads and positions | Tablets that differ in a bucket of their own, in their write checkpoint, or in when their turn came. Also first downloads and returns. |
| One bucket's line in an update of 8 or more, uncompressed | Its head and position | Tablets that each have another subset of the buckets |

- A recipe holds positions that a client has claimed. So it is compared whole. By a hash alone, a client that could make a collision would be sent another's rows.
- A passage is kept only once a third tablet wants it. That takes a small table of recent hashes. Asking each bucket for its number of followers would take a lock and a cache miss, and would
  keep runs that no two tablets have alike.
- A passage is cut out of the body that it was written to, so there is one way to make lines. Its CRC follows from the body's before and after.

## What it gains

The first four rows are of three runs each, in turn, on a quiet AMD EPYC with the node on two cores. The others are of a busy machine, with no pinning.

| | fd7b372 | After |
| --- | --- | --- |
| `price-lists` with 3,000 tills: CPU ms a commit | 2,614; 2,405; 2,702 | 115; 114; 127 |
| Until all have verified the last, ms | 3,758; 2,784; 4,050 | 88; 80; 96 |
| An unrelated tablet's worst wait, ms | 198; 177; 191 | 12; 31; 13 |
| CPU ms a first sync | 1.93; 1.35; 1.76 | 0.32; 0.33; 0.34 |
| 1,000 tills that each have a random four fifths of the departments: CPU ms a commit | 1,616; 1,960 | 592; 618, built with a profile |
| `vehicle-tracking`, the same | 4.66 | 3.00 |
| `kiosks`, the same | 47.9 | 40.1 |

Those include [batches](live-updates-in-batches.md).

## Wrong guesses

**Fieldline gains under 1 µs an update,** where we had expected 5. We took a region's notice to be deflated 150 times. With its diff and its completion it is about 1 kB, the size
under which nothing is deflated, and the time in deflate did not move when sharing was switched off. We infer that it belongs to tablets' own changes, of several rows each.

**The first two kinds were not enough.** They did nothing for the tills with their own subsets, at 2.5 µs an op before and after. The third was added for those.

**A bookmark that has not moved does not prove that no line needed it to.** An update that leaves a bucket unfinished must move the tablet's bookmark first, so it cannot be shared. We first kept an update if its maker's
bookmark had stayed. But during an upgrade some tablets have none, and a tablet that has one would have taken their lines without its move. The round now says itself whether it split a bucket.
