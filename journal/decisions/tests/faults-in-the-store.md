# Faults that the random drill missed

The store had passed its random drill: writes, compactions, crashes, cuts and imports, with rows compared at every
checkpoint. A read-through then listed what that drill never does. It never fails a write, never drops a bucket
and then makes another, and imports only from a peer that has caught up with the same log. Each suspicion was
written as a test before any fix. All ten failed, and they are now `crates/drill/tests/faults.rs`.

| Fault | What the test saw | Fix |
| --- | --- | --- |
| A download goes on across an import of an older copy | 300 rows instead of 200, under a matching checksum | The session ends |
| The line cache is keyed by op ids, which another history reuses | The other history's rows | The key also covers the bucket and each op's checksum |
| The cache of superseded ids outlives an import | A live row left out, under a matching checksum | It is cleared |
| A new bucket takes the slot of a dropped one that is still queued | Two rewrites in one step, and a panic in the compactor | A rewrite is installed only over the pages that it read |
| A copy with no files | It was taken, as an empty store | A root is required |
| An import fails | Its half stayed on the disk | It is deleted |
| The manifest is renewed by its count of records alone | 826 kB of store became 1,730 kB after 150 small writes | Bytes count too |
| `apply` waits for a flush, which fails | An error, but the entry was applied | It waits first |
| A commit of compaction's work fails | No retry until the next entry | The flush stays due |
| A rewrite fails | Its buckets had left the queue | They go back |

Two more were fixed from reading alone, and have no test. Opening the folder after the root's rename could fail,
and the retry would have overwritten committed records. A sweep that spanned an import could have tried to empty
a segment that was still being written.

## An older copy

Two fixes were weighed. A session could wait until the log has replayed past its checkpoint, but the copy may be of
a history that never gets there, and then the tablet's positions mean nothing. Ending the session covers both
cases, since a new one checks each position against the timeline. A copy that is only newer, which is the usual
case, still disturbs nobody.

## What held

- **Short writes.** 300 rounds under a random limit on file size, with crashes between them, passed before any fix.
- **Threads.** So did applying, flushing, compacting, exporting, scrubbing and reading at once.
- **The proof** refused each of the 17 bad rewrites that its unit tests make.

Fuzzing behind mended CRCs found a marker whose era was past the last, and its run over manifests did not finish
until a record's ids were checked for order.

## Left as it is

The root lists every era and is written at each flush. At about 50 bytes an era, it grows by 440 kB a year.
