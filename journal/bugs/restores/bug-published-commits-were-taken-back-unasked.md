# Published commits were taken back unasked

**Found by** a model, in tests of 0.4.1. The manual admitted a part of it, and was wrong about the rest.

**How it showed.** After a failover to a standby that lagged, or a restore at the same address, Postgres and MongoDB were compared at once, and rows left the tablets with nothing in `status`. By then
the tablets may have been the last sign that the old primary's disk had something worth saving. The manual also called safe any standby that `synchronous_standby_names` matches. With `a, b` or `ANY 1 (a, b)`,
and with a cascaded standby, 0.2 s of lag lost a row in 2 runs of 2.

**The rule** is [MySQL's](../mysql/bug-mysql-failovers-took-commits-back.md): a source that lacks a published commit is not read until `adopt`. An [earlier entry](../postgres/bug-failover-takes-commits-back.md#no-fix-for-other-standbys) found no
fix, because it looked only for ways to keep the commit. The commit can still be lost, but now by an operator's choice.

## What counts as lost

| Option | Verdict |
| --- | --- |
| Stop wherever the stream does not continue (`note_rollback`) | The planned design, and wrong twice. The log's position includes heartbeats, idle WAL and commits that wait for a standby, so nearly every crash failover would have needed a person. And it comes too late: the new epoch is written by then, so the old primary, which has the commits, would be refused. |
| Compare the tables, and stop if rows differ | New commits on the successor differ too. |
| **Keep the place of the last published change, and ask for it before anything is written** | Built. |

That place moves at a commit that changed a followed table, and at the end of each snapshot that is copied, since a copy publishes commits that the stream never brought. It counts once a checkpoint covers it.
At first every copy counted, and a restore from before any deploy then asked for `adopt`, though no row had changed. So a deploy's copy of a table that is served already does not count.
The place is stored with each entry's progress. A log of 0.4.1 has none, so all that it has read counts as published.

The verdict goes through the same judge as "another database", so `adopt`, `status` and the epochs needed no change. Until `adopt`, no epoch begins and no slot is touched, and pointing the address back at the
old primary resumes its slot with no copy.

MySQL keeps its stricter test, against all that was read. Its heartbeats are not in its log, so it has no false alarms to remove, and the strictness is what keeps out most copies of the database.

## How a source shows that it has the place

MongoDB opens a change stream at the cursor's time, and must show the same event. If the oplog has rolled past it, we go by whether our record has gone back.

On Postgres, a promotion is easy, since the timeline's history says where the old timeline ended. A backup that is started without one keeps its timeline, and soon writes other WAL past the position.

| Sign | What it proves |
| --- | --- |
| The WAL ends before the place | Lost, but only for a moment |
| The transaction's id has committed | Nothing, since ids are used again |
| The record has gone back | A restore, but not to when |
| `pg_last_wal_replay_lsn()` | It keeps the end of the last recovery, on a primary too. Below the place, that is proof of loss. Above it, it may be a second recovery. It is null after a clean start. |
| The slot is acknowledged past the place | Present |
| The slot sends the same transaction, to the microsecond | Present, or else lost. It costs one more decoding, only after a restart that put the slot back. |

A server that has started cleanly and lacks the slot shows nothing. A base backup that was started twice looks like that, and so does a sound server whose slot was dropped before a restart. We fail closed, and both need `adopt`.
A cold start beside such a server already needed an operator.

The weak signs fade: a refused backup can crash again, and an oplog rolls over while nobody answers. So the log remembers that the place was missed, and from then on only proof lets a server in.

## Standbys beside a synchronous one

[The earlier choice](../postgres/bug-a-crash-beside-a-healthy-standby.md) was to wait for no others, since that would undo the point of `ANY 1 (a, b)`. It does so only for tablets, never for the application's commits, and for 10 s at most. Either standby
may be promoted, so the leader now waits for both while they keep up.

Simply dropping the exception would have added a second to every checkpoint where the role cannot see a standby's position, even with one synchronous standby. So that head start is skipped when the barrier needs every connected standby.

The primary has no sender for a cascaded standby, so nothing waits for one. The manual now says so, and `adopt` guards it.

## What is left

- A backup from before a table's first copy, or its last comparison, needs `adopt` even if no row has changed since. A copy cannot say which commits it rests on, only where its snapshot ended.
- A deploy that edits a query in place ends with an ordinary repair, which counts. So a backup from before it needs `adopt` too. A flag on the pending copy, which any other need clears, would tell the two apart. It is not built.
- DDL is not in Postgres's stream. If it fills a column that only a later deploy reads, and no row changes afterwards, its loss is not noticed.
- Empty disks know of no published commit, and old disks only of their own.
- A MongoDB snapshot whose oplog has rolled past the place before any leader sees it, and whose record has not changed since the snapshot, passes for a long outage.
- So does a Postgres base backup that has written past the place and then crashed, before any leader has seen it.

**Tests.** `lost_commits.rs` in ingest, `a_tablet_keeps_a_row_that_a_failover_has_lost_until_an_operator_adopts_the_standby`, `a_standby_that_keeps_up_is_waited_for_beside_a_synchronous_one`, and the contract's
`a_restored_source_is_followed_back`, which now demands `adopt` of every source.
