# A copy of a MySQL table blocked the app

Found by a model, in a review of the manual's limits. A table whose key cannot be paged is read by one query, which holds its
metadata lock. DDL waited for the whole copy, and every other session behind the DDL.

A second connection now tries an empty read of the table four times a second. That waits only if a lock is queued. After its two
seconds the copy closes its connection, and is tried again later.

Two options were not built. Paging such a key sorts the table for each page. Reading the lock queue from `performance_schema`
takes a grant that PowerSync's login lacks.

The cost: DDL or `LOCK TABLES … WRITE` that comes more often than such a copy takes now starves it.

Test: `a_copy_that_cannot_be_paged_makes_way_for_ddl_on_mysql`.
