# MySQL's record stayed empty if it was added later

Found by a model, in the test of upgrades. It added the table beside a running cluster, as the changelog says to, and later emptied the disks. The voters founded a new cluster beside a sound
archive, and served an earlier config to a revoked user.

A connection looks for the table only when it is opened, and the leader's were never replaced. An empty table says that there has been no cluster.

Ingest already opens a connection every three seconds to check the address. That one now looks for the table, and ends the session once the login may write it. A node no longer keeps
its own connection for over three seconds if that has no record. Switching within a session was not tried: connecting already takes the lock and writes every field.

A table that is added while the cluster is down, before its disks are lost, is still empty. The manual says what that means.

Test: `a_running_cluster_takes_up_a_record_that_is_added_on_mysql`.
