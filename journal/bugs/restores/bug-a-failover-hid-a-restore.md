# A failover hid a restore

**Found by** a tester of 0.5.0.

## How it showed

While no leader ran, Postgres was restored without a new timeline, wrote on and failed over. A published row left the tablets unasked. This was a known issue.

## Cause

Any later timeline that branched past the change counted as proof.

## Fix

See [the decision](../../decisions/restores/a-source-is-read-only-on-proof.md).

## Cost

A standby that has no slot, and started after the leader last read the old primary, can wait for `adopt`.

## Tests

`a_failover_hides_no_restore_from_nodes_that_were_away`.
