# Changes to MySQL's rows were missed for good

Found by a model, in the test of the connectors.

| Missed | Cause | Fix |
| --- | --- | --- |
| Stored columns that DDL worked out again | The statement's text alone made it harmless | A table with a stored column is compared |
| A cascade between `ENUM`s | Children were sought by the parent's text | Only between like types. Otherwise the table is compared. |
| A cascade beside a second foreign key | Steps were told apart without their actions | By the whole foreign key |
| Children that an unread update had moved | The snapshot outlived unread changes to a root table | It is forgotten |
| A loaded dump | Its tables are made and filled unlogged, after the comparison | Their times in the catalog are compared with the binlog |

## Options for the dump

Only the last was built, and it was not timed.

- The time of creation in the revision would compare a table that is half filled, and never again.
- Watching every table's time of last write risks comparing it for each write that was undone.
- So that time counts only for a new table with no logged write, while a load may be under way. A new stream waits for the
  next whole second, since the catalog's times have no fraction.

Tests: `crates/sources/mysql/tests/mysql/migrations.rs`.
