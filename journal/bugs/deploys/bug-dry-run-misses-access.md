# The dry run says that nobody gains anything, and someone does

Found by independent tests of the operator's tools, and of the rules and access, by a model.

## How it showed

`gives_access` was false for a deploy that removed a mask, inverted one, gave everyone a column that only one role had, or moved a
stream from the admins' subquery to the members'. Scripts gate on that flag, and a terminal asks only if it is set.

## Cause

The dry run compared names. A row was its table and id, whatever it held. Columns were compared as one set for the whole config,
and a lookup was described by its table alone.

## Fix

We first planned to compare each row's data for each reader. But that shows only today's rows and the sampled tablets: a mask that is
removed from a column which is still empty would pass. So the verdict now comes from the queries (`Plan::excess_over`), and the scan
only supplies the figures.

A new query is harmless if an active one has the same route, with lookups that find at least as much, the same keys, no filter that
it lacks, and the same expression for each of its columns. A constant gives nothing. The proof follows `*` in each edition, a masked
column under its later name, and columns that do not exist yet. Whatever is not proven sets `gives_access`. The same proof in reverse
sets `takes_rows_away` for lost readers and columns. Lost rows are still counted.

## Cost

A harmless rewrite of a condition or an expression now fails a scripted gate, and so does leaving out a column. `--yes`, or a deploy
without the gate, goes ahead.

## Test

`deploys::a_dry_run_calls_a_deploy_harmless_only_if_the_queries_prove_it` in `crates/bucketsync/tests/operating`.
