# A successor left no sign but dead rows

A model found the first three in tests of renames, and the others by reading [the last fix](bug-a-followed-column-was-replaced.md). All came after 0.4.0, with the following of renames.

| How it showed | Test in `renames`, which failed before |
| --- | --- |
| A followed column gave its new name to an older column, and a filter went on reading the first | `a_followed_column_that_is_replaced…` |
| A successor took one of a renamed column's or table's names, unseen and unwritten. The query read what was retired. | `a_column_is_not_followed_if…`, `a_table_is_not_followed_if…` |
| A later rename of any table in the schema passed for a successor's, and held readers | `a_renamed_table_is_followed_beside…` |
| The last fix took a column that is only passed through off the tablets, where 0.4.0 kept it | `a_followed_column_that_is_replaced…` |
| After a loss of the slot or the disks, the record followed a column by its number alone, and so undid that fix | `a_column_that_may_have_been_replaced…` |

## Causes

A rename was either followed or not. To stop a filter from following also dropped the column from every row that passes it through. So each doubt cost wrong rows, and each rule had to be narrow.

And the rules looked only at live rows. `RENAME a TO b; ADD a; RENAME a TO c` leaves the same ones as `RENAME a TO b; ADD c`.

## Options

| Rule | Outcome |
| --- | --- |
| Doubt any rename beside another change | Sound, but renaming two columns would hold their readers |
| Doubt it if another column was written by a later transaction | It holds at migrations that commit each statement. And a row shows only its last writer, so one that renames both escapes. |
| Compare a new column's writer with the table's, to see whether it was born with its name | Any later `ADD COLUMN` hides that |
| Demand just one dead row under the former name | An `ALTER` or a failed attempt before the rename leaves more |
| **Count dead rows by owner and by name, and compare** | Chosen |

## Fix

A rename can now be *doubted*. It is still followed, but each definition whose rows it decides is held until a deploy. That is what 0.4.0 did at every rename, so a false doubt loses nothing that a release had.
Partitions share the doubt, and the record keeps it.

A name is indexed, so each rename leaves [a dead row](../../decisions/schema-changes/counting-dead-catalog-rows.md) with an entry in both of the catalog's indexes. The slot keeps those. If a table or column has as many as its known names have, its past is even.
An unseen name makes it uneven, and so does an unseen owner of a known one. Where the rows are gone, a column is doubted if any that the record does not know was added or altered since the table was made.

We first doubted a column whenever its own past was uneven. `old_disks_follow_the_column_that_the_record_names` then failed, since a handover that we had seen still had its dead rows. So it takes a second suspect.

## Cost

A description that shows a rename takes another round trip for each 16 changed tables or columns. Probes are as before. The state and the record have a new field while there is a doubt.
The simulation's seed 210 has a new digest, since it renames a filter's column while the slot is lost.

## Regressions

A model tested the fix on real nodes, and found these.

| How it showed | Cause | Test |
| --- | --- | --- |
| `SELECT *` went on by a doubted `id` | To ask who needs the column we left its rename out, and `*` misses `id` only beside a rename | `a_star_is_held_if…` |
| A table was followed through a second rename, though a successor had had its first name | A stranger's row under any name passed for one under the new name | `a_table_that_is_renamed_again…` |

## What is left

- Only what was renamed since the last description is counted. So an unwritten successor that comes and goes after a rename was seen is missed. Counting every followed name at each change could show it, and is untried.
- A migration that renames one column and adds another holds its readers if it is undone and run again within minutes.
- A table that takes the name and is dropped unwritten leaves one dead row under that name. So does a swap that we saw a minute ago, and a dropped table is no second suspect. Rows expire unseen, so an earlier count is no baseline.
- With the slot lost, a successor that was dropped leaves nothing. On an idle source the slot can also pass a migration in the second before the next probe.
- A doubted column that is only passed through is followed, as in 0.4.0.

## The judge

`random_migrations` let a definition whose name did not resolve serve its last rows, or those of any column that ever had the name. And it undid every rename before it looked for holds that last, so following was never demanded.
Now such a definition is held, or has the rows of the name's last owner. Each time that all is undone, one rename comes alone, and no hold may remain.
