# Steady writes outran MySQL's fetches

**Found by** a model that read the manual, which admitted it.

**How it showed.** While minimal rows, cascades or rows with a virtual column came without a pause, their table's readers got no checkpoint.

**Cause.** Such a row is fetched from a snapshot. MySQL does not say where in the binlog that lies, so we know only two bounds. A row that is written after the lower one
needs another fetch, and under steady writes there always is one.

| Option | Verdict |
| --- | --- |
| Take snapshots until the bounds meet | The binlog is written before the commit, so on a busy server they do not. |
| Lay the later images over the fetched row | It works for minimal rows alone. Partial JSON cannot be applied twice, and a cascade has no image. |
| Prove that the fetched rows were not written between the bounds | Never true of a hot row. We had meant to try this first. |
| Lock the table for a moment | It needs a privilege, and stalls the app. |
| **Publish the snapshot's own state** | Chosen. |

**The fix.** We need not know which commit a snapshot is of. At the lower bound, ingest differs from it only in the rows that await a fetch and those that are written before the upper bound. So the
stream withholds its events, fetches all of those rows, in whichever table, and sends them as one transaction. Ingest publishes that. The withheld transactions follow as one, since the first
of them would take some rows back.

It is done only once ingest's own fetches have been outrun for 250 ms. DDL, a comparison or too many rows end an attempt, and the stream is then sent as it was.

A leader that starts between the two transactions cannot resume, since their border has no GTID. The cursor there has a form that no release resumes from, so every table is compared. It still names the upper bound, by
which a server that lacks the snapshot's commits is known.

**Cost.** Every tablet waits for an attempt's queries, so the next one is put off by four times as long. It takes one more connection.

**Tests.** `readers_go_on_under_steady_…`, in which every row is a function of one commit's number, and each checkpoint is checked against that.
At first they passed without the fix, since a fetch over loopback sometimes fits in the writer's 3 ms pause. So MySQL is now 10 ms away.
One first got `Januar` for a `MONTHNAME`, and we suspected the fix. But a plain client got that too, on 1 connection of 17: MySQL's cached table keeps the locale of the session that opened it.

## Cascades that had a table compared

A comparison starts again at each change that it cannot follow. The same cure would stop the stream for the whole copy, so that one table's trouble stalled everyone. So we made the commonest cause need no comparison.

An update that cascades into a key is now followed with its new values. Each possible child is noted again as it would be afterwards, and fetched under both keys. That goes on to its own children, and is repeated until it finds
no new row, since two foreign keys can move one row in either order. It takes queries for each parent, so an event with over 16 goes the old way.

Left are such bulk updates, over 50,000 children at once, and sessions that log statements.

Tests: `every_row_that_a_cascade_moves_is_fetched_under_both_keys_on_mysql`. We also ran the steady writer with such cascades, about 300 a second. Before the fix its readers waited out the test's 120 s. After it they went on in 11 runs, and
waited in one, through a proxy on an overloaded machine. We take it that the stream fell behind, as it must whenever cascades come faster than their lookups, which then were 15 queries each and now are 9.
That depends on the machine, so it is not among the tests.
