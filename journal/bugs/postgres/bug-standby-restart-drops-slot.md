# Restarting a standby made the leader drop its slot

Found by an independent test of Postgres as a source, by a model.

## How it showed

With `synchronized_standby_slots` set, the leader replaced its healthy slot twice a second while the standby was down, and
then copied every table with all tablets held.

## Cause

Any SQLSTATE 55000 in the stream was taken for a gap. That was meant for an invalid slot, and for Postgres 18's warning
that it has skipped a publication. But Postgres also warns with it that it is waiting for the standby.

## Fix

A message that names that setting is no gap. As a warning it is passed over. As an error, which it is during a shutdown,
it only ends the connection. That also covers a standby's slot that is invalid or missing. Unknown messages with that code
still count as gaps, since a needless copy is better than a missed change. It costs nothing.

## Test

`postgres_18_keeps_the_stream_waiting_for_a_standby_that_has_a_copy_of_its_slot` failed before with the gap.
