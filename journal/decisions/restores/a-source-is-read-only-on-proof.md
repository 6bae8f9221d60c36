# A source is read only on proof

## The problem

Testers of 0.5.0 found six ways in which a published commit left the tablets with no `adopt`, and one in which a harmless failover asked for it. In each, a
connector had no evidence and answered `Present`, or answered `Unknown`, which passed unless the record had gone back. The record's serial rises about once an
hour, so that test seldom said anything.

## The rule

`Presence::Present` carries a `Proof`, so a connector cannot give it by default. `Unknown` waits for `adopt`, unless the server is the very process that was
accepted last, or has a write of our reservations that followed the change. `LastChange::objection` is the one place that decides. A transaction that is partly in the log is resumed only on proof too, and is otherwise a gap.

| Source | Proof of the last published change | Proof of an unfinished transaction |
| --- | --- | --- |
| Postgres | The same process, an acknowledged slot, the transaction sent again, a proven timeline, a standby that was running, or a recovery past it | It comes again, and the WAL reaches it |
| MySQL | The same process, the last transaction of each origin with its time, or GTIDs that another server gave out | It comes again, with its GTID and time |
| MongoDB | The event in the oplog, or a later one that was read | The primary has not changed |

## Options for a promoted Postgres

A standby has no slot, and its WAL cannot be read by an ordinary role. It looks the same whether it followed the primary or a restored backup of the primary.

| Option | Verdict |
| --- | --- |
| Any timeline that branches past the change, as in 0.5.0 | Hides a restore |
| Write the record after each published change, and look for that write | Under steady load the last change is always later than the last write |
| `pg_last_xact_replay_timestamp()` is no later than our last read | Fails whenever the application commits after our last read, as it does in any crash |
| The standby has run since before our last read | Chosen. A restore comes after that read, and its standbys must be made anew |

The chosen proof compares the standby's clock with the primary's. A restore, its writes and a new standby would have to fit within their difference.

Alone, it was too strict: eight tests of ordinary failovers came to wait for `adopt`, since their standbys restart or are made at the last moment. Two more signs mended that.
A write of the reservations after the change is exact, and costs nothing where one is made anyway, as at each deploy. And a running leader allows a standby a minute to
start. That one is a bound and no proof, and a leader that is frozen counts its minute from when it wakes.

## What it costs

These ask for `adopt` although nothing may be lost: a standby with no slot that started after the last read, and a restart together with a purged binlog,
a rolled-over oplog or an invalid slot. In return, MySQL no longer asks when it has lost only what no tablet has.

## What is left

[A later decision](inferences-and-follow-ups.md) narrows both these and the costs above.

`Proof::Recovery` is the weak one. A Postgres that was restored without a new timeline, wrote on, and then crashed or was restored again has also recovered past the
change. To drop that proof would make every restore of a base backup wait, even one that loses nothing.

Disks that are older than a lost commit know nothing of it, and so ask only for `deploy`. That message now says that tablets may lose commits.
