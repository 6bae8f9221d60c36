# MySQL's failovers took published commits back

Found by a model, in the test of the connectors.

| It showed as | Cause | Fix |
| --- | --- | --- |
| Revoked rows returned 1.2 s after a lossless failover | A server that lacked our GTIDs for a second counted as restored | It is waited for while it is read-only, replicating, or has an unapplied relay log |
| They returned when the address led to the old primary | Nothing remembered the servers that had been left | The log keeps their ids, and one that lacks our past needs `adopt` |
| A commit that no replica had was published after a restart | Recovery commits all that the binlog has | Unread commits wait for a replica to connect, or for the server to take writes alone |
| A write checkpoint came a second before its write | The server's role was asked once a second | Each marker asks, in the query that reads the clock. On a read-only replica it waits for the relay log. |

## Options

None but the last was built, and none was timed.

- Deciding in `resume` is too late: the record has been read and written on the wrong server by then.
- Keeping the servers in the cursor loses them at a gap, which is what a lossy failover ends in.
- So `Connection::standing` is asked first, and the servers are in the replicated state.

After a restart, an acknowledged later commit would be proof, but an idle database never has one. A connected replica is
taken as enough, which leaves the moment in which it receives those commits.

Tests: `crates/sources/mysql/tests/mysql/failovers.rs`, and `a_former_primary_is_read_again_only_once_it_is_adopted_on_mysql`.
