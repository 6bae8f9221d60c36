# A stopping node waited for a whole merge

Found by an independent test of the store, by a model.

## How it showed

With `drain_seconds: 2` and a slow disk, a node took 24 s to exit, and served nobody meanwhile.

## Cause

It joined the compaction thread, which looks for a stop only between lanes.

## Fix

After its last flush the node exits without that thread. A merge is built to be killed at any point, and the next start deletes
its unfinished file. The data directory stays locked until the process has ended, so no successor meets the thread. A flag
for the merge to check was rejected, since it would still wait for a slow write.

## Cost

The merge is done again after the restart.

## Test

`a_node_that_is_told_to_stop_does_not_wait_for_a_merge`, in `crates/bucketsync/tests/faults/disks.rs`.
