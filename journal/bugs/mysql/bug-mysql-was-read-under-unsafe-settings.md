# MySQL was read under settings that could leave wrong rows

Found by a model, in a review of what `validate` lets pass. The rule is now that such a setting is an error, or [is repaired](bug-a-mysql-crash-left-rows-that-it-had-lost.md).

## A filtered binlog

MySQL filters rows by their table's database, but statements by the session's default one. Under `binlog-do-db=app`, `USE mysql; TRUNCATE app.members` never arrived, nor did a swap by `RENAME TABLE`.
30 s later the user still had her 10 jobs, and a new one.

| Option | Verdict |
| --- | --- |
| Watch the catalog's times for ever | They show a `TRUNCATE` only while a load is suspected, and a swap of two old tables not at all. |
| Allow `binlog-ignore-db` of other databases | A session whose default is an ignored database hides the same DDL. |
| **Refuse any filter** | Chosen. It deleted the check of each table's database. |

## No table for the record

Without it, old or empty disks forget deploys and revocations, and `validate` said nothing. It is now an error, whose fix is the two statements that make the table.
A warning was the other option, but the default would have stayed unsafe. `record: optional` remains for a login that must not write.

Both are checked when a leader takes the source up, and not at each connection, so `teardown` and `generate` still work on such a server.

## Settings that change

Errors were checked only when a session began, so `SET GLOBAL binlog_order_commits = OFF` was followed until the next reconnect. The new connection that checks the address every 3 s has
the settings already, so the same check now runs there at no cost.

Tests: `crates/bucketsync/tests/mysql/unsafe_settings.rs`.
