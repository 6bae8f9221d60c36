# DDL on one MySQL table stalled tablets

Found by a model, in the test of the connectors.

| Trigger | Cause | Fix | Slowest commit |
| --- | --- | --- | --- |
| `CREATE TABLE … SELECT` | The probe for grants waited for its lock, and failed the catalog | It gives up after 100 ms, and the table is absent | From 25 s to 0.34 s |
| DDL that waits on a child table | The stream prepared a statement over it | Another task does | From 19 s to 0.04 s |
| Repeated `CREATE TABLE IF NOT EXISTS` | Each started a comparison again | It does nothing to a table that is known to exist | |

A wrong guess: that `LOCK TABLES … WRITE` would block the `PREPARE` in a test. It takes waiting DDL.

Tests: `crates/sources/mysql/tests/mysql/migrations.rs`.
