# A node with a damaged row index could exit without marking its data

## Found by

The project's own test `damage::damage_to_a_part_of_the_leaders_row_index_that_only_a_copy_reads_is_repaired`, in one full run of the tests.

## How it showed

A peer refused the leader's copy, and the leader scrubbed its files. Six milliseconds later it exited with "cannot apply the log: the row index
met malformed data". It did not say that its data was damaged or what to do, and left no mark for the next start.

## Cause

A scrub leaves the index failed, and `repair::watch` looks for that every 200 ms. An entry that was applied in between met the failure first. That
ended the node by the cluster's own exit, which knows nothing of repairs.

## Fix

The exits for a failure of the cluster or of the leader's work ask the index first (`repair::cause_of`), and mark the data if it is damaged.
It costs nothing while the node runs.

## Test

The test above, unchanged. It meets this order only when an entry falls between the scrub and the next poll. `a_leader_whose_ingest_meets_a_damaged_row_index_marks_its_data_before_it_exits` aims at it.
