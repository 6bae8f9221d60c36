# The stream behind a copy

## The problem

Adding a column with a default to a large table holds nobody, yet every tablet's checkpoint aged by up to 1.8 s, against a
target of 1. The [earlier guess](../schema-changes/proving-ddl-harmless.md#waits) was that commits queue in the log behind the copy's 8 MB of
entries, and we had planned a window that shrinks with the log's delay.

Logging each late checkpoint, and not only the worst, showed otherwise. Checkpoints came every 20 ms throughout, and each was
a little older than the last. So the log was not the queue. The stream was falling behind at 2,000 changes a second.

## The cause

The ordered stage took one event at a time, from the stream or the copy at random. A step of a copy is thousands of rows and
took about 20 ms. A chunk of a quiet stream is one or two transactions, and is cut when it is read, so it never grows while it
waits. About 30 of them fit in the queues between the socket and the stage. Each commit therefore waited for 30 steps or more.

## The fix

After each step of a copy, the stream goes first, up to one full chunk's worth. So does the answer to a probe, which it may be
waiting for. The queue in front of the stage is bounded by weight instead of by count, so all the small chunks are ready at
once and memory is as it was. A saturated stream still takes turns with the copy, one full chunk at a time.

`cargo bench -p bucketsync --bench migrations -- waits ROWS DEFAULT`, but in the debug profile, on 32 cores at load averages
of 70 to 140. The 2-million-row runs alternated.

| Rows | The longest wait of another tablet, before, s | After, s | The rebuild, before, s | After, s |
| --- | --- | --- | --- | --- |
| 2 million | 1.66, 0.89, 0.83 | 0.36, 0.40, 0.24 | 25, 14, 15 | 16, 21, 10 |
| 10 million | 1.84 (an earlier release build) | 0.61, 0.59, 0.52 | 94 | 135, 113, 112 |

The window on the log was never built.
