# Spooling open transactions

## The problem

A commit of a million rows delayed every tablet by about 4 s on four cores, against a target of 2. With version 1 of pgoutput, Postgres
first spills a large transaction to its disk, and reads and prints it only after the commit. One WAL sender does that at about 250,000 rows a
second, so no work on our side could meet the target.

## Options

| Option | Outcome |
| --- | --- |
| Publish later commits first, and hold the large one's readers | A checkpoint would no longer be a prefix of the commits, and a hold stops every tenant of the table. Not built. |
| Append an open transaction's ops to the log | Entries are never undone, and a later checkpoint would publish them. Not built. |
| **Spool its messages, and replay them at the commit** | Chosen. It stays inside the Postgres crate: the core sees the same messages as before, so resuming, holds and the catalog's checks are untouched. |
| Also evaluate the rules while it is open | Workers are about 1.5 of a row's 6.3 µs, and reading their outputs back would cost a part of that again. The layout is certain only at the commit. Not built. |

## What has to be the same as without a spool

A new leader resumes by count within a transaction, and proves continuity by meeting the last commit again. Its stream may not spool
what ours did, so both must give the same.

- **Savepoints.** An abort names a subtransaction. We cut the spool at the first message whose id is that or a later one, so a child that
  wrote before its parent goes too. Only rising ids are remembered. Postgres [does not report every abort](../../bugs/postgres/bug-a-rolled-back-savepoint-is-published.md).
- **Empty transactions.** From version 15 on, Postgres leaves out a commit that has nothing for us, unless it has begun to send it. We drop
  those ourselves. Otherwise the next connection would miss our last commit, and take the server for a restored one.
- **Logical messages** carry the top transaction's id, even inside a savepoint. After a rollback we drop them all; ours never have savepoints.
- **Declarations.** At the commit, Postgres takes a table that the transaction declared for known. If another transaction has declared it
  otherwise meanwhile, our replay would put the older form last. The stream fails instead.

Every doubt ends the same way: the next stream does not spool. That also covers a full spool, a failed file, and a value that cannot be
printed in a transaction that may yet abort. A transaction that outgrows the spool and then aborts costs nothing.
At first a missing publication was overlooked: an open transaction that had renamed it cost us the slot, and so a copy of every table, though it
then rolled back.

Postgres sends a piece when its buffer passes `logical_decoding_work_mem`, and other commits wait behind that piece. The default of 64 MB is
about half a second, so our session sets 8 MB. All of ingest's tests against Postgres run with 64 kB, the least, so that migrations, crashes and
changes of leader meet the spool. The simulation's source is above this layer, and does not exercise it.

## Measured

`cargo bench -p bucketsync --bench scale -- commit 1000000 4`, alternating with 61f21cf5 on a quiet machine. The longest wait of another tablet:

| | Before, s | After, s |
| --- | --- | --- |
| An insert | 3.96, 4.14, 3.91 | 2.08, 2.26, 2.21 |
| An update | 3.72, 4.09, 3.81 | 2.85, 3.04, 2.46 |

We had expected 1.6 s, from a first copy's 6.3 µs a row. A commit costs more than that, and the node's four cores are now the limit. An update's
microseconds a row, by one profile on a busy machine:

| Workers, with their lookups | The store's flush | Ordered stage | The log, mostly zstd | Merges | Stream and spool | Applying | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2.9 | 2.6 | 1.1 | 1.1 | 1.0 | 0.6 | 0.5 | 10.0 |

So the floor is 2.5 s until work is moved out of the wait. The next levers are compressing less in a flush that applying waits for (1.6 µs),
putting off merges (1.0), and evaluating before the commit (up to 1.5).

## Small changes that gained nothing

A second profile was flat: the largest function, zstd's search for matches, had 6 to 7%. We tried what looked like waits for memory.
Each gain is in samples of its own function or thread, from two alternating runs on a busy machine.

| Tried | Gain by itself, µs a row |
| --- | --- |
| Applying prefetches the tails of 32 buckets at a time (7d64f243) | About 0.08 |
| A flush's first pass prefetches each tail's first row and last op (7d64f243) | About 0.06 |
| The ordered stage sweeps a chunk's outputs first (f167532a) | None. We had blamed its 0.3 µs of `memmove` on text that lay in a worker's cache. |
| SIMD checks the UTF-8 of single fields (f167532a) | None |

The first two together did not show on a quiet machine, alternating with b94e1e6d, so they are removed too:

| | Without, s | With, s |
| --- | --- | --- |
| An insert | 1.90, 1.89, 2.45 | 1.84, 2.02, 2.08 |
| An update | 2.58, 2.48, 2.39 | 2.46, 2.74, 2.89 |

An update must lose about 2 of its 10.4 µs, and each lever of that order has a price. None was built:

| Lever | Estimate from the profile, µs | Price |
| --- | --- | --- |
| Cache the row index below 8 million keys, while ingest is behind | 0.9, for a read and a copy from the page cache at each lookup | A large transaction would [take more memory](../ingest/the-row-index-in-memory.md) |
| Put off the merges of the store and the index until the checkpoint | 1.1 | More runs for each reader and lookup meanwhile |
| Full entries at zstd level -1 | 0.3 | [28% more bytes](../store/what-a-change-costs-the-store.md#a-later-profile) on each link and disk |
