# A passing read error lost every disk

**Found by** a model, which made `pread` fail on every voter for 3 s.

**How it showed.** The cluster stayed down. After a restart it began afresh, every tablet downloaded everything, and a deploy was lost. No byte on disk had changed.

**Cause.** The store and the row index took a failed read for damage, and a node with damage gives up its data at once. That assumes that disks fail one at a time, which
shared storage does not.

| Option | Verdict |
| --- | --- |
| Exit at a read error | One bad block would stop the node at each start, where it now repairs itself. |
| Exit, and scrub at the next start | A quick restart meets the same outage, and gives up the data then. |
| Keep the data until a peer's copy has come | The node must still decide whether it may lead meanwhile, and needs room for both. |
| Try again for a fixed time | A timer would decide the loss. |
| **Try again until the disk is shown to work** | Chosen. It is in the one place through which the log, the store and the index read. |

**Fix.** Between attempts, a nameless file in the same folder is written, synced, dropped from the cache and read. A read fails only after 100 such proofs in a row.

**Cost.** A bad block holds its reader for 10 s before the repair begins. A read that succeeds costs nothing more.

**What is left.** Storage that serves new blocks for 10 s and fails old ones, on every voter at once, still passes for damage. So does a disk that is full or read-only for that long
while its reads fail.

**Tests.** `a_read_outlasts_any_outage_of_the_whole_disk` and `a_bad_block_of_a_disk_that_works_is_an_error`.
