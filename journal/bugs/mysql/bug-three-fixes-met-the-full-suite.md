# Three fixes failed when the full suite first ran on them

**A compressed MySQL transaction was called unreadable,** and every table was compared. `a_long_row_takes_memory_only_if_its_table_is_synced_on_mysql` failed 7 times of 7 on a busy machine. The inflater
was polled while it waited for bytes, and zstd takes repeated calls without progress for an error. It is no longer called again until there is input.

**The judge of random migrations did not follow a renamed table** unless its deciding column had been renamed too. Seed 6213874774127040238 inserted a row into `t_away`, which was rightly served. The judge now tries
the column's own name as well. That resolves only while the table has another name.

**The test of an erased spool never got a spool** on Postgres 15, whose buffer we no longer shrink. It sets the same 8 MB on the server.
