# A lost leader's sessions froze the application, and could keep its successor out

Found by independent tests of Postgres as a source and of the operator's procedures, by a model.

## How it showed

- The leader's machine was lost, or its process frozen, during a copy. Its reader stayed in Postgres with `ACCESS SHARE`.
  The next `ALTER TABLE`, and every query behind it, still waited after 900 s.
- During the documented change of role, a frozen leader was never replaced as the reader. Its successor had another role,
  and so no right to end its sessions.

## Cause

Only a node ended its own copy, and only a successor ended a claim. We had turned off the server's timeouts and relied on
TCP keepalives. Those do not run on a socket with unsent data, and a frozen process's kernel answers them.

## Fix

Postgres itself now ends each session that holds something, after 25 s:

| Session | Its state once the node is gone | Setting |
| --- | --- | --- |
| A copy's reader | Blocked in a write | `tcp_user_timeout`, which Linux also applies to a window that stays shut |
| A snapshot's holder | Idle in a transaction; it normally asks every 50 ms | `idle_in_transaction_session_timeout` |
| The claim's holder | Idle; it normally asks twice a second | `idle_session_timeout` |

The WAL sender already had `wal_sender_timeout`. It gets no `tcp_user_timeout`, since a live node may leave the stream
unread for long. A live node can hold back a reader too. So a reader that loses its connection after that long, having
delivered rows, opens another and goes on from the same row.

## What was considered

- Having the new leader end its predecessor's sessions does nothing for a single node, or across roles.
- `statement_timeout` does not interrupt a backend that is blocked in a write.

## Cost

A node that is paused for 25 s connects again, and restarts its copy. During a change of role, replacing a hung leader
takes 25 s, if that leader has this fix. A frozen node's reader is still not ended over a Unix socket, or by a server whose
system lacks `TCP_USER_TIMEOUT`.

## Test

The three tests in `abandoned`, two of which freeze a proxy in front of Postgres. All failed before.
