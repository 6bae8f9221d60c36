# Timed grants outlived their time

Both faults showed when a tablet's rows were compared with Postgres's answer, with `faketime` on one process or with Postgres stopped.

## While the source's clock led

`now()` is the earlier of the source's clock and the leader's. With Postgres ten minutes ahead, `UPDATE grants SET until = now()` therefore revoked
nothing for ten minutes. The user got rows that were written after it, and `status` said Healthy. Only definitions that read the clock themselves
were held, which also missed the children of a joined parent in a window. With the leader 40 s behind, nothing was held at all.

| Option | Fault |
| --- | --- |
| Hold the lookups | A held lookup hides ordinary revocations |
| Have nodes end grants by the source's clock too | One jump ahead takes every timed grant off the fleet, which then downloads it all again |
| Hold what the lookups grant (chosen) | Those tablets wait until a clock is set |

The hold now begins at a lead of 8 s, which with the heartbeat keeps the promise of 10 s. A source that lags may still do so by a minute, since its
clock is then the one that counts, and the rows are Postgres's answer.

Comparing the clocks only at markers still leaked a row that was written just after the jump, in six runs of seven. So each commit's time is checked for
a lead as well. A first test of that, with one commit, passed without the fix: a lone commit is published together with the marker that follows it.

## While the source was away

Of 23 ways to write a grant that ends, four never ended while Postgres was down, because their table was joined at ingest:

| Form | Cause | Now |
| --- | --- | --- |
| `until > unixepoch()`, `until > date_trunc('second', now())` | Any truncation counted as a shifted clock, and so as a window | Only one to more than a day does |
| `SELECT CASE WHEN until > now() THEN doc END FROM shares` | Only filters were looked at | A tie that reads the clock prevents the join |
| `until - now() > interval '0'` | It is a shifted clock | It stays a window, like any other shift |
