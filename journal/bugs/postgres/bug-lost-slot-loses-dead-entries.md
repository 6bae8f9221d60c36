# A lost slot took the trace of a passing filter with it

Found by the ingest simulation, in 2 of 4,000 new seeds. It was not run on real processes.

## How it showed

A checkpoint lacked the changes that a row filter had hidden. The filter had come and gone in one transaction. The repair
after the slot's loss followed, so the checkpoint was wrong only until then.

## Cause

Such a filter is noticed by its [dead catalog row](../../decisions/schema-changes/counting-dead-catalog-rows.md), which the slot keeps. Here the stream
had delivered the transaction, and the slot was then lost and the row vacuumed. The next probe found no trace, and let in
the commits that were waiting. The stream's error came only after them.

## Fix

A probe or description that counts dead rows then checks that the slot is still there, and ends the session if not. For a
probe, the check shares its round trip. The simulated source does the same, so the simulation shows only that this is
enough, and the test below that the connector does it.

## Cost

One small query in each probe that counts dead rows.

## Test

`dead_rows_are_not_trusted_once_the_slot_that_kept_them_has_gone` failed before.
