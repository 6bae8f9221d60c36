# A failover took back published commits

The project had recorded this as a limit. An independent test, by a model, reproduced it with a standby that lagged.

## How it showed

A tablet had a row, Postgres failed over to a standby that lacked it, and the next checkpoint took the row away.

## Cause

Postgres streams a commit once it is on the primary's disk. Ingest already published none until it was visible, which for
a commit that waits for a synchronous standby is when that has answered. But visibility is no proof. A commit becomes
visible with no answer when its wait is cancelled, as by a client's timeout, when Postgres restarts, and when it sets
`synchronous_commit = local`.

## Fix, for a synchronous standby

[A second design](bug-the-standby-barrier.md) has since replaced the details below.

While `synchronous_standby_names` is set, each probe is preceded by a *barrier*: a commit on a connection of our own that
keeps the server's `synchronous_commit`. When it returns, the standby has all earlier WAL, and only the transactions that
were visible before it count as visible. The existing wait for invisible commits does the rest, under any leader.

- `pg_stat_replication` would be cheaper, but hides its positions from a role without `pg_read_all_stats`.
- A cancelled wait returns success with a warning, so a barrier that got any notice confirms nothing.
- The barrier is itself streamed. It counts as confirmed, or each would call for the next.
- With `*` among the names, we may be the standby. The barrier would then wait for our acknowledgement, which waits for a
  barrier. None is made, and `validate` warns of that setting already.

## No fix for other standbys

[A later fix](bug-a-crash-beside-a-healthy-standby.md) covers those that keep up.

The reproduction promotes a base backup that never connected to the primary. Up to the crash, the primary's every answer
is the same as if there were no standby, and then commits must be published. After the crash the commit exists nowhere in
Postgres, and keeping it on tablets would be a state that the source does not have.

Waiting for every physical slot's `restart_lsn`, which any role may read, would cover some. But it misses a standby with
no slot, and one abandoned slot or delayed replica would stop all sync. Which standby may be promoted is the operator's
knowledge, and Postgres has two settings to state it: `synchronous_standby_names` and `synchronized_standby_slots`.

## Cost

Only with a synchronous standby: one more connection, one commit for each probe, and its round trip before each
checkpoint. While the standby is away nothing is published, not even local commits, and a new cluster does not become
ready.

## Tests

`a_commit_that_postgres_shows_is_not_published_until_the_synchronous_standby_has_it` failed before, and runs on Postgres
14, 15 and 18. `known_issue_a_failover_to_a_standby_that_was_away_takes_commits_back` shows what is left.
