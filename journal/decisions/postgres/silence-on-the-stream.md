# Silence on the stream

## The problem

A link that drops packets looks like a database with nothing to say, so the reader needs a deadline. But a walsender can
also be silent because it is busy. Hanging up on it makes the next one start the same work again, for ever.

## Options

1. **A long deadline.** No length is safe, and each dead link costs all of it.
2. **TCP keepalives and `TCP_USER_TIMEOUT` alone.** They are set, but a proxy's kernel answers them when the far side is gone.
3. **Read `reply_time` in `pg_stat_replication`.** It is hidden from a role without `pg_read_all_stats`.
4. **Ask what the walsender is waiting for.** Chosen. A role may always see its own sessions in `pg_stat_activity`.

Status updates ask for an answer when the stream is quiet. After 15 s with no byte, a second connection looks at the
walsender. If it is running, or waiting for disk or a lock, we wait on. If it is gone, waiting for the network or cannot
be reached, the link is dead. Time during which our own caller took no batches does not count.

The session sets its own `wal_sender_timeout` to the same 15 s. A server's 0 would let a dead leader hold the slot for
ever, and its 5 s would leave little margin.

Three tests use a limit of 2 s: a caller that stalls for 5 s behind 50 MB, a walsender held on a catalog lock for 5 s,
and a proxy that stops passing bytes. Only the last ends the stream.

## A wrong guess nearby

Creating a slot waits for open transactions, and the caller may give up. We expected `client_connection_check_interval`
to make Postgres notice the closed socket. On 15 it did not: the test timed out with the slot still there, so each retry
would have taken another slot. Dropping the call now sends a cancel request.
