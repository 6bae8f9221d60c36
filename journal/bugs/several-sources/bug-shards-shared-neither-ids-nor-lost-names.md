# A shard's table got other ids, or more columns beside a mask, than the query had elsewhere

**Found by** a tester of the fixes that followed 0.5.0.

**Ids.** A table went by its key although a column `id` had been added. After the database was split, or when a new shard was first read on empty disks, the rows went by `id`. A source had looked only at the tables that sources with its own tag had described by then. Now a table with no rule takes the one under which any source has served that name, by that source's state or its record. The test is `row_ids::a_table_that_a_deploy_moves_to_another_source_keeps_its_ids`.

**A leak.** On one shard a masked column took the name of a dropped one. A second shard's table was then created in that shape, and `*` sent the masked values, since that shard had copied the mask's list of columns once, at the deploy. Now each review drops the names that another source has seen leave their columns. The test is `masks::a_name_that_one_shard_has_given…`.

On MySQL that holds only until the shard has its first such table, because there the list also limits the tables that it has, which have their own migration to come.
