# A shard's new table sent masked values if it was read before another shard's migration

**Found by** a model that tested [the fix for the other order](../mysql/bug-a-shards-new-table-lifted-a-mask.md). Release 0.5.0 has it too.

**How it showed.** One shard dropped `a` and renamed `secret` to `a`. Another then got a table in the migrated shape, and tablets got the secrets as `a`. On Postgres that needed no fault, and lasted.

**Cause.** A new table goes by names, and was judged by the other sources' pins as they had last been read. Postgres then pinned the column by its number.

| Option | Against |
| --- | --- |
| Take the column back once the migration is read | The values have been sent. |
| Distrust a new table that lacks the masked column | It misses a swap, and takes every column from the tables that come after a harmless drop. |
| Hold the readers, and file the rows meanwhile | The values stay in the buckets' history, which tablets download. |
| **Hold the readers, and file only the keys until the other shards have been read** | A shard that is down holds the new table's readers. |

**Fix.** A table that has only names to go by is *unconfirmed*. The leader reads the catalog of each other source that has the mask, and on MySQL also takes its stream past a marker, since only the binlog shows a swap. It then
reviews the table by the names that are left. A partition of a confirmed table has its relatives' columns, and does not wait.

**Cost.** One more catalog read on each shard for each new table beside a mask, and a restart of that table's copy. On MySQL each migration of a table that lacks its masked column waits too.

**What is left.** If another source's rows depend on this source's grants, the marker could wait behind the hold, so only the catalogs are read. A swap of names and places in another MySQL shard can then be missed. That is from reading the code.

**Tests.** `a_new_table_beside_a_mask_waits_for_a_migration_that_another_shard_has_yet_to_send`, and the same `…_on_mysql`.
