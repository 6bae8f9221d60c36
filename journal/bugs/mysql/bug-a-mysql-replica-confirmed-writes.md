# A MySQL replica confirmed writes that it lacked

**Found by** a model that left `read_only` off on a replica, which is MySQL's default. The replica had stopped replicating, and a write checkpoint came without its write, with no warning.
Two more ways were [known](bug-an-old-mysql-primary-confirmed-writes.md): a connected replica that lags, and an old primary whose successor refuses our login.

**Cause.** The check listed the servers that are surely behind, and said yes to the rest, also when it could not connect.

**The rule** is now the reverse. A write checkpoint needs a new connection that finds the same run of the same server, writable, with no replication source, and in no group but as its one primary.

| Option | Verdict |
| --- | --- |
| Refuse to read a replica | The first design. A replica's rows are a true prefix, and apps that never write are served rightly. A failover also passes through that state. |
| Ask the replica's source how far it is | That sends our password to a host that the operator never named. |
| A setting that lets a read-only replica confirm | It would be an option for a wrong answer. |
| Count only running channels | That is the very case that was found. A stopped channel cannot be told from a promotion that left out `RESET REPLICA ALL`, so `status` gives that statement. |
| End the session if the new connection fails | Reaching `max_connections` would stop all sync. |
| **Read any such server, and withhold only the number** | Chosen. |

A writable server with a source may truly be the app's primary: it takes in another database, or is the active one of two. Nothing on the server tells, so `app_writes_here: true` does.
It lifts neither the test for `read_only` nor that of the address.

Tests: `a_connected_replica_confirms_no_write…`, `only_a_writable_server_with_no_source…`, `a_member_of_a_group…` and `no_write_is_confirmed_while_the_address_refuses…`.
