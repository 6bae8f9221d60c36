# Long, sorted lines for the device

## The problem

Our waits were measured with simulated tablets, which do not pay for SQLite. With the stock Node SDK, a first sync of
200,000 rows with random UUID ids took 20 s from us, and as long from PowerSync Service. The server was idle for nearly
all of it.

The core commits each line as a transaction. Each op goes into three indexes: by row id, by key (which starts with the row
id) and by op id. Our lines held about 200 rows in op order, so each op dirtied its own page in two of them. Every dirty
page is written to SQLite's log, and again to the database. For 70 MB of rows, the device wrote 3.6 GB.

## What a mock server showed

`@powersync/node` 1.1.1, BSON, one run each on a busy machine. Rows are sorted by id within a window of consecutive ops.

| Ops in a line | Sorted window | 200,000 rows: s | GB written | A million rows: s | GB written |
| --- | --- | --- | --- | --- | --- |
| 300 | none | 12.4 | 3.6 | 70.7 | 22.3 |
| 5,000 | none | 6.5 | 1.3 | | |
| 5,000 | the line | 4.8 | 1.3 | | |
| 10,000 | the line | 3.5 | 0.8 | 30.0 | 10.6 |
| 20,000 | none | 3.2 | 0.7 | | |
| 20,000 | the line | 3.1 | 0.6 | 22.5 | 7.2 |
| 35,000 | the line | 2.5 | 0.5 | 21.6 | 5.2 |
| 5,000 | 65,536 | 2.6 | 0.5 | 19.9 | 4.0 |
| 2,500 | 200,000 | 2.8 | 0.6 | 22.7 | 3.7 |
| 5,000 | all | 2.8 | 0.5 | 21.4 | 4.9 |
| 2,500 to 5,000 | all, with op ids renumbered to rise | 2.1 | 0.4 | 11.5 | 2.0 |

We had expected a full sort to reach the floor. It does not: once rows come in id order, it is the index by op id that
takes random inserts. Only renumbering removes both. In NDJSON the JavaScript reader is quadratic, and lines of 5,000,
10,000 and 20,000 ops took 6.4, 6.2 and 7.5 s.

## Options

| Option | Outcome |
| --- | --- |
| Renumber op ids in row order | The floor. But a client picks among a row's copies in several buckets by op id, so this could change which copy an app shows. Not built. |
| Sort a whole bucket, and send short lines | A position must then say how far the sort has come. "Checkpoint T, and at most the last m rows by id are missing" fits in 63 bits and survives compaction, if the tablet's sum is made a function of its position. But it needs an external sort before the first byte, and its sums would no longer come from stored ones. No faster than the next row. Not built. |
| Sort windows, and send short lines | A position would need both ends of the window, the progress and the tag, which do not fit. Without them, a cut loses the window. Not built. |
| **Join lines, and sort within the line** | Within a tenth of those two, and positions do not change. Chosen. |

A joined line leaves the tablet exactly as its parts would: the same ops, each row's in order, and the same last op. So
there was no new position to model. The random test of compaction runs half of its readers with joined lines.

## How long a line may be

A long line costs what a cut loses, and nothing else gets through while it is under way. But on a slow link the device
keeps up anyway, so only a fast link needs long lines. A line is therefore as long as all that the download has carried so
far, and no longer than the link has just carried in 5 s.

- **12 MiB at most,** since an RSocket frame holds under 16.
- **A client's credits count.** The first version missed that Kotlin's WebSocket transport reads 64 lines ahead, which would
  have been 768 MiB on an iPhone. Lines are now cut so that the credits cover 80 MiB.
- **They were not shared** until [they were cut at common places](long-lines-that-tablets-share.md). Readers at different speeds cut them differently, and in a busy bucket some row of a 12 MiB line
  changes at every checkpoint. So a node makes them only while no download is queued, and sends shared short lines in a
  wave. What they cost a whole fleet's wave has not been measured.

## Result

[Another entry](../../measurements/figures-of-earlier-releases.md#on-the-device) has the table. With 200,000 rows, the first sync is over three times as fast.
With a million it is about 2.5 times, short of the three that we aimed at: by then a line of 26,000 rows dirties most of
two indexes of 37,000 pages. The mock's last rows show what is left, and that only renumbering would get much of it.

In a browser, one run each on a busy machine, 200,000 rows went from 508 s to 105 s in IndexedDB, and from 119 s to 15 s in
OPFS. On the Rust SDK, 1,000 buckets of 5 rows took a tenth longer than before in each of three runs. Those lines are not
joined, and we have not found the cause.

The comparison with PowerSync Service was run as the work went on. Its WebSocket and Rust rows for 200,000 rows, its web
first syncs and its Node catch-ups are from before the store was rewritten. A later WebSocket run gave 29 to 65 s for PowerSync
Service and 6.6 to 11.1 s for us, on a much disturbed machine. We kept the earlier one, whose ratio is the lower.

One round of catch-ups on the Rust SDK took 0.01 s. That SDK connects again by itself after `disconnect`, so it had never
been behind. The benchmark now withholds its token, and checks that a device lacks the changes before it starts the clock.

## Progress on a catch-up

An SDK's total is the growth of `count` since the device's last completion, and an update does not grow it. We found two
ways to make a catch-up end at 100%, and built neither.

| Way | Why not |
| --- | --- |
| Send a `count` of 0, which resets the device's counters, and then the number of ops to come | The checkpoint then completes with a `count` below its live rows, which clients may treat as a fault. Restoring the count first drops the bar while the device publishes. |
| Send the device's last `count` plus the ops to come | The device does not tell us that number, and compaction forgets how many rows were live at an old position. |

Both also need every bucket to be read before the checkpoint is announced.
