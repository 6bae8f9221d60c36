# `status` said Healthy while every flush failed

Found by an independent test of the store, by a model.

## How it showed

The store's disk was full, and the node was going on in memory until it would stop. Only its log said so.

## Cause

The maintenance threads logged an error and tried again. Nothing kept it.

## Fix

The store keeps the last error of its flush and of its compaction until each next succeeds. `status` lists those, and a disk that is
nearly full. `bucketsync_store_problems` counts them, and has an alert.

## Cost

None.

## Test

`status_says_while_the_store_cannot_be_written`, in `crates/bucketsync/tests/faults/disks.rs`.
