# Beside two Postgres primaries, a write was confirmed and missing

**Found by** a tester of 0.5.0.

## How it showed

The application wrote to the listed host that the leader did not read, and its write checkpoint came without the write.

## Cause

The check passed over a silent host, and over a writable one on an earlier timeline.

## Fix

Both withhold write checkpoints. A silent host is excused only if the record has it as a former primary, and it has not answered as a standby since. Without that, every
failover from a dead machine would stop write checkpoints.

A silent host that streams from our primary could be excused too. But `pg_stat_replication` has nothing that ties a sender to a host of `uri`.

## Cost

While a listed standby's machine is down or cut off, write checkpoints are refused. One more write of the record after each failover, if `uri` lists several hosts.

## Tests

`a_write_checkpoint_waits_for_a_listed_standby…`, `a_listed_host_that_hangs_stops_write_checkpoints…` and `a_former_primary_that_hangs…`.
