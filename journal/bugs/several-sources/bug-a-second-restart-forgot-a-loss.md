# A second cold start forgot that the disks had lost commits

**Found by** a tester of 0.5.0.

## How it showed

Restored disks rightly waited for a shard that was down. After one more restart they served that shard's old rows.

## Cause

`Loss::assume` cleared the gaps, and the next cold start added a new one, which looked like a start that had lost nothing.

## Fix

`Loss` keeps that it has found something until a start is confirmed.

## Cost

None.

## Tests

`a_loss_counts_through_further_cold_starts_until_one_is_confirmed`.
