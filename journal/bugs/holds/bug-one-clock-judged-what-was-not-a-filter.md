# One clock judged what was not a filter

A model found it, in a test that stopped Postgres, or cut the node off from it, just before a grant's end. Release 0.4.0 has it too.

## How it showed

- With `auth.user_id() IN (CASE WHEN until > now() THEN readers ELSE '[]' END)`, tablets still had the rows 18 s after the end, and a fresh one was sent them.
- With `CASE WHEN until > now() THEN owner ELSE boss END = auth.user_id()` in a subquery, the boss got the rows during the outage. The app had prolonged `until`
  meanwhile, so Postgres never granted them.

## Cause

Deadlines and `node_check` give a comparison to both clocks, but only among a table's filters. A table of 56 queries, 28 places with an ending and a beginning
comparison in each, showed 21 that leaked:

| The comparison is in | Its judge | In an outage |
| --- | --- | --- |
| An array that `IN` or `&&` expands | The source's clock | The grant does not end |
| A denial, and reads the synced row alone | The same | The denial does not begin |
| An operand of `now() >= …` | The same, since that filter seems only to begin | The grant does not end |
| A test that also reads the request or another table, a bucket's parameter, a tree's column, or a denial that reads an outer subquery's row | The node's clock | A grant begins, or a denial ends |

## Fix

`review/clocks.rs` allows a comparison of one row outside a filter only if its one clock errs on the safe side: the node's may take rows away, and the source's may
give them. So `CASE WHEN until > now() THEN who END = auth.user_id()` in a subquery still works, and so does a window there whose length is a parameter. What it cannot
show to be safe is refused, with what to write. As with an expiry by a shifted clock, a deployed config still compiles to the same plan, and its readers are held.

| Option | Why not |
| --- | --- |
| Split each `CASE` into branches, or file each such comparison in the lookup as well | Either changes the fingerprints of stored configs, so it takes a new revision, and those would still need the refusal. Neither helps a comparison that reads a parameter. |
| Refuse every comparison outside a filter | It holds queries that keep every promise, such as the two above |
| Allow an array that only grows | `Selection::reads_clock` does not see it, so a wrong clock would not hold its readers. `json_each` of such an array was refused already. |
| Put it in the review of types | That is skipped for MongoDB |

A comparison that reads no row, or rows of two tables, goes by the node's clock, as the manual has always said. Like deadlines, the check takes a shifted clock to move only forwards, though
one that is shifted by months, or into a zone, repeats some hours.

## Test

`wherever_the_clock_stands_an_outage_grants_no_more_or_the_query_is_refused` is that table. It runs each query with the source's clock stopped.
