# A directory that might have a successor stopped the rows of every shard, and nothing said why

**Found by** a tester of 0.5.0.

**How it showed.** The directory was read-only, or a standby in its `uri` refused the login. No shard's commit arrived, though the manual said that rows still flow. `status` said only that the shards waited for the directory, which it showed as streaming.

**Cause.** A shard's commit waits for a marker through the directory, and a marker counts only on a server that is confirmed as the primary.

| Option | Against |
| --- | --- |
| Count the marker anyway | Read-only is how the manual says to fence an old primary. A user who is removed on its successor would go on getting the shards' new rows. With one database the rows stop with the revocations, so that case has no such leak. |
| Trust a host that refuses the login if the primary lists a standby | `pg_stat_replication` gives at most an address, and only to a privileged role, so an unlisted standby could stand in for it |
| **Wait, and name the cause** | The shards' rows stop until an operator acts |

**Fix.** `status` has a problem that names the source, the doubt and its remedy, for any source that others wait for. The manual says so.

**Open.** The wait itself stays, since it is what keeps a row from overtaking a revocation. `unordered` gives it up.

**Test.** `status_says_why_the_shards_wait_for_a_directory_that_may_have_a_successor`.
