# A checkpoint shows a later commit without an earlier migration

Both forms were limits that the project had written down. An independent test, by a model, showed them on real processes.

## How it showed

- In a table of over 50,000 rows, by an estimate that can be double the truth, a column was added with a default. Checkpoints
  went on without it until the table's buckets had been built again. A dropped column left the rows one by one.
- While the leader was paused, one transaction added a column with a default and wrote another table, and the next dropped the
  column. A checkpoint had the write and not the column.

## Cause

The first was a choice: we spared a large table's readers a minute's wait, and let the judges allow the lag. In the second, both
descriptions of the table had the same columns, and no row was written in between, so nothing was held.

## Fix

A large table is now repaired under a hold, like a small one. Withheld and fading columns are gone, and with them
the only copy that changed served buckets with no hold. A table that an earlier
leader left in either state is repaired at the first review.

For the second, the catalog does keep a trace: a column number that was used up, or a new version of a column's row. Either now
holds the table's readers until the stream has passed the description, with the hold that already covered tables that come and
go. It needs no copy, since the rows are right at both ends.

We looked for a way to spare `SET DEFAULT` and `SET NOT NULL`. A column's row shows only its last writer, so they look just like a
rename that was undone. They are held too.

The simulation's judge no longer allows a missing default or a fading column, and the judge of random migrations no longer allows
the rows from before a migration. It still allows one thing. If a column is added and renamed between two probes, a query that
names the first name gets rows without it. Postgres keeps no former name, and has no answer to that query either.

## Cost

- Adding a column with a default, or dropping a synced one, holds a large table's readers for a whole copy. That was measured at 58 s
  for 10 million rows. Tablets keep their buckets, where a default used to give them new ones.
- Any DDL on a column that is read holds its table's readers until the stream has passed it: milliseconds, unless the stream is behind.

## Test

`columns::no_checkpoint_has_a_later_commit_without_a_migration_of_a_large_table` and
`columns::no_checkpoint_lacks_a_migration_that_was_undone_before_it_was_seen`, besides both judges.
