# Make the download fit the count

## The problem

An SDK shows progress as ops received over the bucket's `count`, and MOVEs are ops. Every line could end with a MOVE,
and where lines are cut depends on how a node's pages happen to lie. `count` guessed one MOVE for each 128 kB, and the
stock SDK tests ended at 100.08%. At first we relaxed the test to "rounds to 100%", believing that an exact figure
needed the bucket to be read before its checkpoint was sent.

## Options

Only the first and the last were built.

| Option | Outcome |
| --- | --- |
| Estimate the MOVEs | 2 short in about 2,500 ops. |
| `count` as an upper bound | The SDK never rounds up at the end, so the bar would stop short of 100%. |
| Read the bucket before the checkpoint | Doubles the reads of a wave of fresh tablets, and delays their first byte. |
| No MOVEs: the last PUT takes the head's id | Exact. But if a bucket ends with a REMOVE, that PUT gets a later id than its own, and a client picks among the copies of a row in several buckets by id. A progress bar must not decide which copy an app sees. |
| Always one MOVE a bucket | Exact, but 100 new rows would cost 101 ops, and a new bucket of one row would cost two. |
| **MOVEs only at the end, and only for a bucket with history** | Chosen. |

A line that is not the last ends at an op that it sends, so that op can carry the tag and the left-out checksums.
The tag is in the id's low bits, so no order changes. That leaves at most one MOVE, and the head already says whether
it is needed: an op's checksum is the low half of its row's digest, so the bucket's checksum equals the low half of its
digest unless some op is no longer live. No stored format changed.

A catch-up is still not exact. The SDK's total is then the growth of `count`, and an update does not grow it.
