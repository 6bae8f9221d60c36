# A MySQL table that was dropped after a rename needed an operator

**Found by** a model that tried the new [proof of a drop](bug-an-unseen-mysql-rename-emptied-tablets.md) on three voters, before it was released.

**How it showed.** A cautious operator retires a table in two steps: `RENAME TABLE jobs TO retired`, and later `DROP TABLE retired`. The rename holds the table's readers, as it should. In 0.4.1 the drop ended that hold.
Now they went on waiting, and `status` said that no drop had been seen, although the binlog had shown both statements.

**Cause.** The drop deleted the note of the rename, and added only the dropped name to the proof. No query uses that name.

| Option | Verdict |
| --- | --- |
| Leave it, since `status` prints a statement that ends the hold | It stops readers for no reason, and the message is false. |
| Count the drop of a renamed table as a drop of its first name | Wrong by itself. If a new table has taken the first name, the old one's drop would vouch for the new one, and a later unlogged rename of that would empty tablets. |
| **The same, and forget a rename once a table has the first name again** | Chosen. Drops were already forgotten at that moment. |

Test: `a_table_that_is_renamed_and_then_dropped_needs_nobody_on_mysql`, which has both stories.
