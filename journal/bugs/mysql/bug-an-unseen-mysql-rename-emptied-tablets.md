# A MySQL rename that no node saw emptied tablets

**Found by** a model that renamed a table while the node was down, and then purged the binlog or emptied the disk. In 3 runs of 3 each, tablets completed a checkpoint with none of their jobs.
A rename under `sql_log_bin = 0` did it with no fault.

**Cause.** [The earlier fix](bug-a-renamed-mysql-table-emptied-tablets.md) held readers only on proof of a rename. A missing table with no such proof counted as dropped.

| Option | Verdict |
| --- | --- |
| Hold the tables that are missing after a gap | It misses the unlogged rename, and needs a list of what counts as a gap. |
| Look for the table by InnoDB's id | That takes the `PROCESS` privilege, and the id changes with each rebuild. |
| Let the stream decide once it has passed the catalog's reading | Ingest has begun to remove the rows by then, and only ingest knows from the record which tables were served. |
| **Ask for proof of the drop** | Chosen. |

The cursor keeps the names whose `DROP` the binlog has shown, until a table has that name again. The connector says of each missing name whether it is among them. If not, and tablets have been served from it,
ingest holds its readers and keeps its rows. The catalog is often ahead of the stream, so an ordinary drop may be held for a moment, and its `DROP` then ends the hold. No state for "not yet known" was needed.

MySQL logs `DROP TABLE IF EXISTS` even of a table that is not there. So an operator can end the hold with no new command, and `status` prints that statement.

Empty disks with `record: optional` and no table know of no earlier tables, so they still serve a missing one as empty.

Test: `a_table_that_has_gone_unseen_keeps_its_rows_until_a_drop_is_logged_on_mysql`.
