# A transaction of wide rows takes a node past its memory budget

**Found by** our own [measurements of the budget](../../decisions/load/one-budget.md), and narrowed to wide rows by an independent test, by a model.
It is [fixed](#the-fix) for rows of this size.

## How it shows

One transaction inserts 128 rows of 4.8 MB, under a budget of 256 MB. Each figure is one run of a development build.

| Run | Peak |
| --- | --- |
| As it is | 474 MB |
| The allocator's arena for large blocks starts at 1 MB | 433 MB |
| The allocator returns freed memory at once | 317 MB, and 349 MB in another run |
| The same bytes in rows of 4.8 kB | 115 MB |

## Cause

About 150 MB is memory that the allocator has yet to return. The rest is in use: 160 to 250 MB throughout, and 49 MB
afterwards. By reading, it is spread over many stages, each of which assumes small rows and holds at least one whole:

- The stream queues eight batches, and a batch is at least a row.
- A large value is in each entry twice, as an op and as a kept value. The entry is copied as it is built, compressed, logged and
  applied.
- A merge of the row index holds a block of every run, and a block is at least a value. It may take 160 runs at once.

## What was tried

Only the two settings of the allocator above. Neither is enough, and returning memory at once would slow every load. A fix
needs that for large blocks alone, a queue that counts bytes, and merges that read a large value only when they write it.

## The fix

All three were built. On a busy machine, with a debug build and a budget of 256 MB, anonymous memory then peaked at 135 MB for an insert of
40 rows of 4.8 MB, and no higher for their update, `verify` or a deploy. An insert of 15 rows of 14 MB still took 318 MB.

## Test

`wide_rows_keep_within_the_memory_budget`.
