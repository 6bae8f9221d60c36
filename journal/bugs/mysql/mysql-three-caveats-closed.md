# MySQL: three caveats that could be closed

Each was in the manual as a limit, and each was seen on a real server before its fix.

## Virtual columns

Each session works out a virtual column for itself, and the binlog has the writer's value. So `DATE(a_timestamp)` differed by stream
and by copy. The time zone is not the only such setting: the locale, the week's format and the precision of a division are too.

| Option | Verdict |
| --- | --- |
| Refuse the table | It stops apps whose queries never read the column. |
| Fetch every row of a table with any virtual column | Most of them only index a JSON field, and would pay for nothing. |
| Evaluate the expression ourselves | That is MySQL's whole library of functions. |
| **Fetch the rows if the expression names a `TIMESTAMP`, or a function that reads the session** | Chosen. Fetching by key exists for minimal rows. |

The test on the expression is a search for text, so a literal can cause a needless fetch. The flag is in the table's revision only
when set, so just those tables are compared once. The rate of such a table has not been measured.

## Semisynchronous replicas

A reader of the binlog gets a transaction while its commit still waits for a replica. So tablets could have a row that no client of
MySQL had seen, and that a lossless failover then dropped. Under `AFTER_SYNC` a transaction enters `gtid_executed` only after the wait. The reader now
checks that set before it passes on a batch, which is one query for a whole backlog. It does so only if the plugin is loaded when it connects,
since other servers would pay a round trip for each live batch and gain nothing.

## A revoked grant under a wildcard

The catalog hides a table that the login may not read. A named table was probed, and held its readers. One that only a wildcard
found was taken for dropped, and its rows were removed. A session now remembers the tables that it has described, starting from
those that ingest has stored, and probes any that vanish. MySQL answers "denied" for a table that is both gone and not granted, so that holds too.
