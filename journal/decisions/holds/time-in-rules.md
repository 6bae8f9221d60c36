# Time in the rules

"The last 30 days" and `valid_until > now()` were refused, so users kept a flag up to date with a scheduled job.

## Periods, worked out from the row alone

| Option | Cost |
| --- | --- |
| A bucket for each day | 30 times the buckets, and edges only at midnight |
| Ask Postgres each second for the rows near an edge | Needs an index there, and a snapshot that matches the stream |
| Keep a row's values, and evaluate it again when it is due | Kept values go stale under renames and changes of type. Workers need the time. |
| Give each output the period in which it holds (chosen) | The outputs of rows that are yet to change are kept |

The third was the first plan. Only the last was built. It shares its index with joins.

An evaluation at one time also yields the next time at which its result may differ. So no operator needs an algebra of periods: `OR`, `NOT`,
`CASE` and masks are evaluated once for each stretch. The compiler moves the clock to the left of each comparison, as a chain of steps,
and each step can list where it crosses a value.

A wrong guess: that such a chain only rises, so that bisection finds the one edge. `now() - interval '1 month'` falls back at each midnight from
29 to 31 March, and local time falls back each autumn. Steps therefore list candidates, and evaluating forwards picks the real ones.

## Which time

The plan was to move the clock at heartbeats. But take `UPDATE grants SET valid_until = now()`, followed by a secret row. Until the next heartbeat
the grant would still hold, and a checkpoint would give out a row that Postgres never did. So every commit moves the clock, to its own time.
A replay then also gives the same rows.

Holding readers when the source's clock looks wrong is not enough, since the clock could not come back. The earlier of the source's and the leader's
counts instead. Past a minute of skew the earlier may be the wrong one, so windows are held too. Lookups are not, since a held lookup hides revocations.
If both clocks jump ahead together, nothing can tell.

## Grants while the source is away

| Option | Fault |
| --- | --- |
| The leader goes on by its own clock | It cannot publish in mid-transaction or without reserved ids, and would lift embargoes that were since extended |
| Only nodes test the time | Expired rows pile up in lookups, and a node's jump begins grants |
| Both, and the node by its exact time | Of two grants that adjoin, the node ends one a second before the log begins the next. The tablet downloads everything again. |
| Both, with 5 s of grace at the node (chosen) | A lookup's results include their times, so each row counts towards the limit |

A denial is the mirror image: it is filed ahead of its time, and holds if either clock says so. A session learns from its lookups when it must look
again, and one thread wakes it then. A config that does not read the clock has no timer and no thread.

A parent or share that is joined at ingest could not be ended by a node, until [deadlines](deadlines.md). So a share with a condition that can end stays a lookup, and so does a parent that
ends at the present itself, as with `valid_until > now()`. That costs a bucket for each such row. A parent in a window is joined.

## NULL

Edition 3's `NOT` takes NULL as false. No earlier config reads the clock, so these comparisons can follow Postgres, as denials do. Three-valued logic for the
whole query was simpler, but adding a window would then have changed what its other conditions mean.

## What it costs

All figures are from a busy machine, with one node and integer keys. A bystander's wait, for a million rows of 130 bytes, in three alternating rounds of a
release build:

| | Seconds |
| --- | --- |
| They leave at one edge | 5.2, 5.0, 5.7 |
| One commit deletes them | 5.0, 4.0, 4.4 |
| One commit inserts them | 7.0, 6.0, 7.1 |
| The same delete in a table with no window | 3.2, 3.0, 2.3 |
| The same insert there | 2.7, 2.6, 3.5 |

So an edge costs about what a commit to that table does, and a window doubles both. A row in a window has three keys in the row index, and is placed on the ordered
stage. A row that can only leave needs no copy of its data, which saves one key and most of the bytes.
[That came later](rows-that-can-only-leave.md).

Two faults showed only under load, in a debug build:

| Fault | Fix | Before | After |
| --- | --- | --- | --- |
| Rows that were due together came in hash order, at two block reads each | Keep them in key order, and read ahead | 9 to 13 s for the million | 6.4 to 6.9 s |
| With 10,000 commits and as many expiries a second, each commit scanned the index twice | Keep the next 512 due rows in memory | 25.8 s of the ordered stage for 50,000 commits | 1.1 s; 0.3 s with no window |

A session works out all its buckets again when its alarm rings. That has not been timed.

## Tests

`time_expressions` tries 65 conditions on both sides of each row's edges, to the microsecond, against Postgres. `time` in the operating tests compares
each checkpoint with Postgres's answers while leaders are killed.
