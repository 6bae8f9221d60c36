# Each check listed a whole binlog

**Found by** a model, in MySQL's totals for each statement, while it looked for [two waits](../../measurements/what-the-fixes-of-0-4-1-cost.md#the-waits). A probe of a privilege took up to 660 ms.

**Cause.** The probe was `SHOW BINLOG EVENTS LIMIT 0`, which MySQL 8.4 takes for no limit. For a binlog of 99 MB it gave 16,468 rows. The leader checks its source every 15 s, and keeps a query's whole
answer in memory. A full binlog of small transactions has millions of events. 0.4.0 did the same.

**Fix.** `LIMIT 1`, which took 8 to 14 ms. Our other limits of 0 are on `SELECT`.

**Test.** `a_check_does_not_read_the_binlog_on_mysql`. Without the fix, 1,000 inserts took a check from 4 kB to 375 kB.
