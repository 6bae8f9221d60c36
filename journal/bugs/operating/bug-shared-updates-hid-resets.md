# Bug: shared updates hid resets

## What went wrong

When a fold passed connected tablets that stood at one position, `tablet_resets_total` counted three of them, however many there were. Their rows were right. But the alert for a storm of resets reads that counter.

A reset is counted as its line is made. The third tablet kept its whole update, CLEAR and all, as a [passage](../../decisions/load/passages.md), and the others took that. We found it by reading. In
`every_reset_is_counted_when_a_fold_passes_a_whole_crowd`, the node counted 3 of 10.

## The fix

| Option | Why, or why not |
| --- | --- |
| Each passage carries its resets | It adds two counts to every path that sends a line, for a rare case. |
| **Keep no update in which any step left a bucket unfinished** | A reset always begins with a step that sends nothing. Runs already had this rule. |

## A wrong guess

We first expected it of returning tablets, through runs, and of an update of 80 buckets. That test passed. A run is given up at the empty step, and 80 resets take more steps than one call has.

## What else was tried

A client written apart from the project's own ran 200 tablets against a cluster of three and Postgres. They mixed NDJSON and BSON in each encoding, WebSockets with and without deflate, TLS 1.2, 1.3 and none, twelve users,
old and new requests, subscriptions in two orders, priorities and write checkpoints. Some read slowly, some cut their links, and some had tokens of 8 s. Each commit carried its number, so every completed
checkpoint was compared with the rows that the commits up to it had written.

| Run | Checkpoints compared | Wrong, or never finished |
| --- | --- | --- |
| Writes, grants and revocations | 20,481 | 0 |
| With a compaction, a deploy, a kill, a fold, a migration and a pause | 54,094 | 0 |
| Beside 12,000 more tablets, with both serving nodes on one core | 36,505 | 0 |
