# A leader of release 0.3 sent a column that a pin left out

## What happened

Three voters were partway through a rolling upgrade. Under the upgraded leader, `SELECT *, '***' AS ssn` was deployed, and `ssn` was renamed to `tax`.
The lead then went to a node of 0.3, and the next update of a row sent its `tax`. The row kept it after the upgrade had finished, while `status` said
that `tax` was left out. Only `verify` noticed.

With no deploy, `ADD COLUMN` beside an old mask went the same way: the rows that the old leader wrote had the column for good, and the others did not.

## The cause

Release 0.3 knows no [pins](../../decisions/schema-changes/pinning-the-star.md). It hides the columns in the state's `masked_columns`, which the new release no longer added to. The table's
stored description was current, so the old leader saw no migration and copied nothing. Nor did it rewrite the state, so the next upgraded leader found
its own limits in place, and took the rows for right.

## Options

| Option | Verdict |
| --- | --- |
| Copy masked tables after any term of an old leader | Mends the rows, but only after the leak. |
| Refuse deploys and hold migrated tables until every node is upgraded | Stops tablets for an ordinary `ADD COLUMN`. |
| **Store each column that a pin leaves out as a masked column too** | Chosen. Release 0.3 already hides any number of candidates for one mask. |

Each review writes these entries afresh, once for each root table. They are marked, so that the new release ignores them. An old leader drops the mark, and
they then count as its own, which leave out no more than the pin does.

## Checked

With the released program, the lead went from new to old to new after an added column, a rename, a swapped table, and a rename under
`substring(ssn, 1, 2) AS ssn`. No row gained a column, and `verify` found no row that differed. The old leader calls an added column a renamed one in `status`.
`masks::the_state_tells_release_0_3_each_column_that_a_pin_leaves_out` holds the stored form.
