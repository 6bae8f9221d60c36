# A promoted host that refused the login passed for one that is down

**Found by** a model that read [the check of the primary](bug-an-open-connection-passed-for-the-primary.md), and then tried it on three voters, before it was released.

**How it showed.** `uri` listed both hosts, the standby was promoted, and the old primary ran on. If the app had taken all of the new primary's `max_connections`, as it may in the rush after a failover, 7 of 8 write checkpoints
came without their write, and `status` was clean. A pg_hba.conf that rejected the role did the same.

**Cause.** Any failed login at another host was dropped, as if nothing listened there. The check of the leader's own address already told the two apart.

| Option | Verdict |
| --- | --- |
| Learn from the refusal whether the server is a standby | Postgres reports `in_hot_standby` only after the login. |
| Withhold on every failure | One host is down after every failover. |
| Only try again as a WAL sender | It mends the full server, and leaves the wrong answer for any other refusal. |
| **Try as a WAL sender, and withhold if a running server still refuses** | Chosen. A host is passed over only if it cannot be reached, or says that it is starting or stopping. |

The price is that a listed standby which never admitted the role now stops write checkpoints, while rows still flow. Such a standby was no use for a failover, and already stopped each cold start. `validate` names it.

A name often has an address of each IP version, and pg_hba.conf often admits only one. So a refusal does not count if the same host admits the other version.

Tests: `a_promoted_standby_is_noticed_although_the_app_has_every_connection` and `no_write_is_confirmed_while_a_listed_host_refuses_the_login`.
