# HAProxy's script took down the servers of other backends

**Found by** a tester of [the new script](../../decisions/operating/a-balancer-in-a-herd.md), minutes after it was written. No release had it.

**It showed** when the same HAProxy also served an upload API on a server that had a node's name. While that node restarted, the API answered 0 of 40 requests. With no health check, it stayed down afterwards.

**Cause.** `cut` marked the name down in every backend. The script before it had also cut such a server's connections.

**Fix.** It touches only `with_room` and `ready`. An operator who puts nodes in a third backend no longer has their streams cut there.

**Test.** `haproxy_leaves_a_silent_nodes_namesake_in_another_backend_alone`.
