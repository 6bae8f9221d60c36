# A denial beside a joined array crashed the compiler

## How it showed

Random chains of parents, shares, arrays, time limits and denials were compared with Postgres. One node exited at its start, and three of 3,000 more
queries did the same to `validate`. The smallest: documents that a share lists in an array, unless the user is blocked from that document.

## Cause

The denial reads the row's `id`, which stands for the array's element once the row is taken out of the query. A table is joined only if no denial reads it,
but that check looked for the table's columns and not for the elements of its arrays. The route was left with a value that no step produces.

The generator for SQLite had not met this in its 2,000 seeds.

## Fix

The check covers the arrays. Such a query takes a bucket for each element, as any denial by `id` does. No stored plan changes, since none of these compiled.

`joins::a_denial_of_the_rows_that_an_array_lists_is_obeyed` failed before.
