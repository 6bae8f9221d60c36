# Verifying every node at one checkpoint, while writes go on

## The problem

Ingest can compare a Postgres snapshot with its row index, and so knows what the buckets must hold at some checkpoint.
That says nothing about the stores that tablets read. A store keeps only each bucket's newest head, and at about 135
checkpoints a second it has moved on before the question reaches it.

That this matters was checked by taking the remedy out. With nodes reporting their newest heads, the test that runs
`verify` beside a writer failed on healthy nodes, with "hold rows with other data".

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Stop publishing until every node has answered | One slow or dead node would stall the fleet. |
| Send every bucket's head to the leader, and retry those that moved | Two million heads from each node, and a hot bucket never holds still. |
| Keep old heads in the store | Every write would pay for a command that runs now and then. |
| Add up the heads, and subtract what came later | Chosen. |

The sums are additive, and each op names the digest of the row that it replaces. So while a `verify` runs, a node notes
what each checkpoint added to each definition, and can take its totals back to any of them. The notes are kept under a
lease, so a coordinator that dies leaks nothing, and at other times the cost is one comparison a batch.

## What the first design missed

- **A row in the wrong bucket.** A row's digest does not cover its bucket's name, so the totals of a definition are the
  same wherever its rows are. A third sum weights each digest by a hash of the name. It is still linear, so it can be
  rewound too.
- **Notes that begin inside a large transaction** lack its first batches. They then reach back only to the checkpoint
  that ends it, and a question about an earlier one is refused rather than answered wrongly.
- **Heads are not rows.** Each node therefore also scrubs its files, which checks the rows against the heads.

## Figures and limits

On the demo's three nodes, with 1,000 tablets and 5,000 changes/s, `verify` took 1.0 s for 74,967 rows.

At first a node applied nothing while it added up its heads. Now it keeps the batches that it applies meanwhile, notes
which buckets it saw beyond the starting checkpoint, and subtracts their later ops. Measured in process, with a batch of
125 ops every 5 ms, three times each:

| Buckets | The visit | Longest wait of a batch, before | After |
| --- | --- | --- | --- |
| 1 million | 74 to 145 ms | 66 to 92 ms | 0.3 to 11 ms |
| 3 million | 237 to 287 ms | 234 to 242 ms | 0.8 to 5.6 ms |

When a
node's store differs from the log, `verify` names the definition, not the bucket: the cure is a new copy either way.
