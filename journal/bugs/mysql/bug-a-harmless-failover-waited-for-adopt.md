# A MySQL failover that lost no row waited for `adopt`

**Found by** a tester of 0.5.0.

## How it showed

A replica with every row of the application was promoted, and nothing was published again. It lacked only the leader's last write to
`_bucketsync`. The project's own test had shown this, and had been changed to fence the old primary first.

## Cause

`check_server` demanded every GTID that had been read. `find`, which is asked about the last published change, answered `Present` without looking.

## Fix

`find` now looks, and `check_server` no longer objects on its behalf. A place keeps apart the last transactions that wrote only the record
(`record_writes`). A server may lack those, and the stream then resumes from before them.

## Cost

A cursor is about 100 bytes longer. A start with no cursor reads one binlog file, to learn the time of the server's last transaction.

## Tests

`failovers_and_restores_cost_only_the_lost_rows…` is unfenced again, and has a fenced twin. `a_replica_that_lacks_only_what_no_tablet_has_needs_nobody`
and `a_replica_that_lacks_only_writes_of_the_record_continues_the_stream` do not depend on a race.
