# A frozen candidate kept the last WAL sender

## Symptom

Postgres had one free WAL sender, which `validate` accepts. Two voters of three were killed. The third froze 1.5 s later, and the two were started again.
They had a majority, but no commit reached a tablet in 60 s. `pg_stat_replication` showed one session, `bucketsync term 0`, in state `startup`.
A build from before [the quicker takeover](../../decisions/cluster/a-takeover-in-ten-round-trips.md) resumed in 2.9 s.

## Cause

Each voter now logs in to Postgres as soon as it has lost its leader. Its own timer closes those logins after 3 s, but a frozen process runs no timer.
Postgres did not end them either. The kernel answers keepalives, `wal_sender_timeout` applies only to a stream, and we set `idle_session_timeout` to 0.

A leader that froze between its login and its stream could always do the same. Logging in ahead widened that to 3 s on every voter, at every election.

## Fix

A replication connection's first query now sets `idle_session_timeout` to 25 s, the limit for all else that a frozen node holds. That costs no round trip.
The same steps now resume in 24 s, on Postgres 14, 15 and 18.

| Option | Why not |
| --- | --- |
| Set it at login | Postgres 13 would refuse the unknown setting, and hide our message that it is too old. So a freeze in the one round trip between the login and the first query is not covered. |
| Have the leader end idle sessions of term 0 | It cannot judge the server to be its own without a replication connection, and must end nothing before that. |
| Ask for a WAL sender for each voter | It would refuse setups that release 0.3 accepts. |

The test is `a_node_that_freezes_before_it_streams_gives_up_its_wal_sender_and_a_quiet_stream_does_not`. Without the fix it timed out after 90 s.

## A wrong guess

We expected the loser of an ordinary election to take the only WAL sender, and delay the winner. The winner can be refused, but it tries again in 20 ms.
In seven kills each on Postgres 15, commits resumed after 0.3 to 0.7 s, against 0.3 to 0.9 s before.
