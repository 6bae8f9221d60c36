# Progress in a catch-up, and the id of a CLEAR

Two things that stock clients show were looked at again. Neither was changed. The reasoning is from the source of PowerSync's SQLite core (`sync_status.rs` and `storage_adapter.rs`), and none of the options was built or timed.

## "10,001 of 1"

A tablet has 10,000 rows, all are edited, and its SDK then shows 10,001 of 1 operations. The core keeps two numbers for each bucket: the `count` of the last checkpoint that it completed, and the ops that it has received since.
Its total is the new `count` less the old one. If any bucket's new `count` is below the sum of the two, the core sets both to 0 for all buckets.

**No count of a bucket is right in both cases.** Let `count` depend only on the bucket and the checkpoint, and take the checkpoints before and after the edits. A first download [sends only the live rows](../store/strip-at-read-time.md),
so to be right there, `count` must be about 10,000 at both. To be right for the catch-up, it must grow by 10,000 between them. PowerSync's count can do both only because its first download also sends each superseded op, until compaction.

So `count` would have to depend on the tablet.

| Option | The edit of 10,000 rows | Why not |
| --- | --- | --- |
| Count the live rows, as now | 10,001 of 1 | Kept. It is exact in a first download, which is the one that apps put a progress bar on. |
| Count every op that the bucket ever had | Exact, if no row is edited twice | A first download ends at the live rows' share of all ops, which falls for ever. Each head needs another stored number. |
| Make the core forget its numbers at each reconnect | 10,001 of 10,001 | The total is then all rows of all buckets. A catch-up of 100 rows among 50,000 ends at 0.2%, and one of 10,000 new rows beside 10,000 old at 50%. It passes a test that only looks for more than 100%, and is no more true. |
| The same, and then announce the number of ops to come | Exact | The checkpoint completes with a number that is not the bucket's count, and clients are promised one that they can compare. If a diff restores the count first, the bar falls back while the device applies its rows. |
| Add the missing ops to the count of the [bookmark](../restores/the-tablet-says-which-history-it-is-from.md), which has no rows | Exact at best | The missing number is the ops to come less the growth in live rows, and a node does not know how many rows were live at the tablet's position. The progress of one stream or priority does not include the bookmark. |

The last two also need the number of ops to come, so every bucket that is behind would be read before the checkpoint is announced, and again to send it. That is the path of a wave of returning tablets.

The manual goes on telling apps to clamp the fraction, and the judges' rule stays: `count` is at least the live rows.

## A CLEAR with a rising id

PowerSync's in-memory client [drops all its buckets](../../bugs/serving/bug-op-ids-did-not-rise.md) at an op whose id does not rise, and our CLEAR has id 0.

The rows that follow a CLEAR are the bucket's live rows, and they keep their ids, which are mostly below the tablet's position. So a CLEAR above the position only moves the step back to the next op. It would also be unsafe: a client's
position is the id of its last op, so one that is cut off just after such a CLEAR would resume above the rows that it has yet to get.

The rows cannot be given new ids either. Ids are positions on every node, and a client picks among the copies of a row in several buckets by id.

What would work is no CLEAR at all: one diff that removes the bucket, and another that adds it again, as a bookmark's handover does for positions from a lost history. But a session learns of a fold only as it reads the bucket, after it has announced the checkpoint.
The gain is small: that client keeps its positions only in memory, meets a CLEAR only if it was behind a fold or an erasure, and then downloads its other buckets once more. Its rows are right either way.
