# Rows that followed unlogged DDL were misread

Found by a model, in a review of the manual. After `SET sql_log_bin = 0; ALTER TABLE jobs MODIFY b int AFTER id`, a tablet got the value of `b` as `a`, though no query selects `b`.

The binlog names no column. A row fitted its definition if the types did, and the catalog was read only every five seconds.

| Option | Verdict |
| --- | --- |
| Check the names that `binlog_row_metadata = FULL` logs | Free, but that is not MySQL's default. |
| Read the catalog when a table map's id changes | Ids also change when the table cache overflows, and a new stream has none to compare. |
| `SELECT * … LIMIT 0` before each batch | It queues behind waiting DDL, and everyone with it. |
| **Read the written tables' column names from `information_schema` before each batch** | Built. It takes no table's lock. |

It costs one query for each batch that has rows. A batch grows meanwhile, up to 1 MB. If the names differ, that table's rows in the batch become a comparison.
Another count of columns needs no check, since later rows then do not fit. DDL that is undone before the stream reaches its rows still leaves no trace.

Test: `a_row_that_closely_follows_unlogged_ddl_is_not_misread_on_mysql`, which was expected to fail before.

## Types too

A model, in the test of the connectors, found that names were not enough. After an unlogged change of an `ENUM`'s labels, a draft was sent as public. A sign and a character set
do not show in a table map either. The same query now reads each column's type. Test: `a_row_that_closely_follows_an_unlogged_change_of_type_is_not_misread_on_mysql`.
