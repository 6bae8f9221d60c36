# A semisynchronous plugin that was installed later went unnoticed

The reader [waited for commits](mysql-three-caveats-closed.md) only if the plugin was loaded when it connected. But it is usually installed
on a running server, with `INSTALL PLUGIN`. Twelve seconds after that, a tablet got a row whose commit was still waiting for a replica, and that no query
of MySQL showed. It would have stayed so until the next connection.

| Option | Verdict |
| --- | --- |
| Watch the binlog for the statement | `INSTALL PLUGIN` is not replicated. |
| Ask for the setting every second | It leaves that second open. |
| **Always check that a batch's transactions are in `gtid_executed`** | Chosen. It is less code. |

Each live batch now waits one round trip to MySQL, or three if it has overtaken its commit. A backlog pays once. That delay has not been timed.
