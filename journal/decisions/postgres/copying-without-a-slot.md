# Copying without a slot

## The problem

A copy got its snapshot from a temporary replication slot, because that comes with an exact position in the stream. Small
cases showed what this cost.

| Symptom | Cause |
| --- | --- |
| After a `TRUNCATE`, no tablet got a checkpoint until a write transaction in another database had ended | Creating a slot waits for every one |
| A second `ALTER TABLE` waited for our copy, and the application's reads 8 s behind that | Every connection locked every table for the whole copy |
| A row of two 9 MB values, updated five times a second, restarted its table's copy for ever | A value that we had not kept could be mended only by a copy, which the next update spoilt |
| Each large row that entered a row filter copied the table | The same: Postgres sends an insert with the value left out |
| 10,000 updates to an unsynced column of 1 MB rows stalled everyone for 4 s | Each read the kept value, evaluated the row and hashed it, on the ordered thread |
| A 540 MB `bytea`, in a table that no query reads, stopped the stream for good | Its text is over 1 GB, and Postgres fails at it on every attempt |

## Which commits a snapshot holds

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Keep the slot, and let the stream go on while it is created | Other tablets would go on, but the table's readers would still wait for a stranger's transaction. |
| Read the WAL position beside an ordinary snapshot, and cut there | Wrong. A commit is in the WAL before it is visible, by microseconds or by a standby's round trip. |
| Retake the snapshot until it is a prefix of the stream | Under group commit it often is not, and nothing bounds the retries. |
| **An ordinary snapshot, and its list of running transactions** | |

The snapshot is no prefix of the stream, but it need not be. A transaction keeps its row locks until it is visible, so for
any one key the snapshot does hold a prefix. The copy skips the rows that were written by commits it does not hold, as
before. The stream pauses for the one round trip in which the snapshot is taken. Without that pause it could apply a commit
before knowing which side it is on.

Two things had leant on the exact position.

- **`verify`** compared each node's totals at a checkpoint with the snapshot's. Now a few rows are newer in the checkpoint,
  and those are counted from their records.
- **Tables with no key** stopped the stream for their whole copy, since a count cannot be changed and recounted at once.
  Identical rows do not lock each other, but counts add up in any order. So the stream notes by how much it has changed
  each count, and the copy adds the snapshot's at the end.

## Locks

One connection holds the snapshot and no table lock. Readers import it for each piece of 1,024 pages. Short pieces alone were
not enough: a reader that the log holds back keeps its lock while Postgres waits for us to read. So the holder asks
`pg_blocking_pids` every 50 ms, and a reader that is in the way hangs up. It resumes with `OFFSET`, which is sound because
the snapshot and the plan are fixed.

Without the lock, DDL can change a table under the copy. A rewrite is caught by each piece, from the file's number. Anything
else is caught by one more rule: a table is done only after a probe of the catalog that began after its last read.

## Rows that lack a value

The first idea was to fetch the row from a fresh snapshot and write it. That fails for a row that never stops changing,
because the fetched version is stale on arrival. It also fails for a swap of keys, after which the key names another row.
So the row is followed through the stream. Its key in the snapshot is known once the stream has passed the snapshot's commits,
and what is written after that is laid over the fetched row.

- The first version wrote the row meanwhile with NULL for the missing value, into the buckets of a pending config only. An
  existing test refused that, rightly: a NULL can put a row in the wrong bucket. Such outputs are now left out until the
  value is there.
- The list of such rows is not in the log, only the fact that there are some. A new leader copies the table. Storing the keys
  would put them into an entry twice for each fetch, to save a copy in a window of milliseconds.
- If rows keep arriving, each fetch leaves a newer one behind, and the readers would wait for ever. After two such fetches
  the stream waits for the third.

For the 1 MB rows, a cache of recent updates would have passed the case, which cycles through 200 rows, and failed on 10,000
different ones. Moving the work to the workers would still hash 10 GB. The record of a large row now has a hash of each
column that is read, and an update that matches them is dropped. The bystander's worst wait fell from 4 s to 0.02 s.

## Values that cannot be printed

The stream fails in the middle of a transaction, so its commit position is known and it can be skipped. The slot is then
read once in binary form, on the server, to learn which tables the rest of it changed. Only those are copied. We wanted the keys
too, so as to copy nothing, but SQL cannot turn a binary value of any type into text. In a copy, the failing row is read again a
value at a time.

## At ten million rows

The figures are in [another entry](../../measurements/figures-of-earlier-releases.md#repairs-of-a-large-table). A rewrite by `ALTER TYPE` stalled every tablet
for 23 s, and we first suspected our own repair. Sampling `pg_stat_replication` showed the sender in `ReorderBufferWrite` and then
`ReorderBufferRead`, with 1.4 GB spilled, for the whole of that time. Once it had caught up, the longest wait during the repair
was 0.6 s. Protocol version 2 can stream a transaction in progress, and might spare the spill. We have not tried it.

One of twelve exclusive locks took 1.03 s, and the others under 0.17 s. That is the time after which Postgres cancels an autovacuum
that is in the way, which is our guess. We did not confirm it.

## The test that once hung

The test of large values during a deploy's copy hung once, before the row index was our own. The cause is still unknown.

| Suspect | Result |
| --- | --- |
| The order of locks in the test's log | No cycle, on reading |
| fjall's shutdown, which has deadlocked for others, in just such a teardown | The version that we used has the fix. 1,500 closes during flushes, on an overloaded machine, all ended. |
| Anything else in that commit | 69 more runs of it under overload, with a debugger ready, all passed |

Neither fjall nor the fetch on the ordered thread, which this test was written for, remains. Its successor passed 71 runs of 71.
