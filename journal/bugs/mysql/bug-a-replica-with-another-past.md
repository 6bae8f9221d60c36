# A MySQL replica with another past left wrong rows

**Found by** a model, in the test of the connectors.

**How it showed.** After a lossless switchover, even a fresh tablet had another crew's jobs, and `status` was clean.

| The replica had | Cause | Fix |
| --- | --- | --- |
| An old write of its own | It was the one GTID that we lacked, so its row was applied over later ones | Every table is compared, unless such transactions can have changed none |
| Skipped a commit with an empty transaction | The GTIDs were equal, and only the last one's time is compared | Each change of server has the tables checked, which holds their readers only once a row differs |
| Our server's id, after a recovery that left one commit out and gave its GTID to another | A replay keeps the last commit's time | Every table is compared if that commit is at another place in the binlog |

A skipped commit could be found by reading both binlogs, but the old server is gone by then, and a replica can differ in unlogged ways too. Holding every reader at each failover would close the time until
the check gets to the row, at the price of an outage as long as a copy.

**Cost.** One read of the synced tables after each failover.

**Tests.** `a_recovery_that_leaves_a_commit_out_is_told_from_a_restart_on_mysql`, `a_replicas_own_earlier_write_is_not_replayed_last_on_mysql` and `tablets_get_the_rows_of_a_replica_that_skipped_a_commit_on_mysql`.
