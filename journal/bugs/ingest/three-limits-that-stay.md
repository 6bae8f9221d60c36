# Three limits that stay

## Partitions that repeat a key (KB70)

Through the root, Postgres streams only `id = 5`, and two rows have that. So the stream cannot say which changed, and readers must wait for a read of the table, or get a guess.
[A second index](../postgres/bug-updates-that-name-no-row.md) would shorten that read, but not remove it. `REPLICA IDENTITY FULL` does.

## DDL beside a `regclass` column (KB71)

Postgres prints such a value by the present catalog, whatever the snapshot. A copy that outlasts a rename may have both names, so it starts again, and steady DDL starves it.

| Option | Judgement |
| --- | --- |
| Let the copy finish, and serve it | It may have a name that no commit gave that row |
| Let it finish, and then copy again | The readers wait just as long |
| Sync OIDs | It changes the values that apps have |
| Note which objects the rows name, and restart only for those | Exact. But workers print a name before it is looked up, so each review must also judge rows that are on their way, and the set must outlast a leader. |

The last was not built. A mistake in it gives wrong rows, while the stall gives none, shows in `status`, and ends when the DDL pauses or the column is `text`. It stays an open bug.

## What `verify` proves (KB89)

The manual said that it proves every bucket, and now names the exception. A row that is written between the snapshot and the checkpoint has no version in that snapshot to compare with.
One that is written later still counts in the totals. A definition that lacks a table or a column is not compared, but `verify` then fails.
