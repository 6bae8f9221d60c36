# A node whose disk was over half full could not catch up

Found by an independent test of the store, by a model.

## How it showed

A follower with 177 MB on a 295 MB disk needed a copy. It filled the disk, deleted the copy and began again, 70 times in 45 s.

## Cause

The old data stayed until the whole copy had arrived, even when it had been given up as damaged.

## Fix

Before it downloads, the receiver compares the offer with the free space. If the copy and an eighth more do not fit, it marks its
data as given up, and empties the store, the row index and `quarantine/`. It does not wait for the disk to fill, since a
write to the log could fail first. A voter with sound data keeps it if deleting it would not make enough room.

## Cost

Such a voter holds nothing until the copy has arrived. What it gave up was older than the leader's log.

## Test

`old_data_makes_way_for_a_copy_that_does_not_fit_beside_it`, in `crates/cluster/raft/tests/nodes/copies.rs`.
