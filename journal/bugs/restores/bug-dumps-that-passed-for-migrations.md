# Whole dumps still passed for migrations, on all three databases

This fix was [undone](../../decisions/restores/no-guessing-of-dumps.md), with most of its tests, because [it stopped sync in plain use](bug-imports-and-upkeep-passed-for-dumps.md).
Its code is in abb3b247, 1d170de1 and e6f139eb.

**Found by** a tester of [the earlier fix](bug-whole-dump-in-place-still-needs-no-adopt.md).

**How it showed.** A published row left the tablet with no `adopt` after each of these loads:

| Source | Load | Cause |
| --- | --- | --- |
| Postgres | A newer foreign key or view kept an older table from being dropped | A surviving older table counted as the sign of a migration. |
| Postgres | A slow one, or one of a single table | Its first drop was published before the load showed any sign. |
| MySQL | `--compact` | It sets no `sql_mode`. |
| MySQL | With the binlog off or purged | The dump's record had the current serial. |
| MongoDB | Beside running nodes | It reaches our collection last. |

**Fix.** Each source now looks for something that only a load does, and not for a pattern that a migration is unlikely to have.

- **Postgres** shows any role the `application_name` of every session. A named table that has gone while `pg_restore` is connected is a sign, from the first drop on. For loads that nobody watched, an older table is excused if its
  oldest dependent is newer than the tables that have gone. A load drops every dependent that its dump has, so only such a one can stop it.
- **MySQL.** A dump makes the record's table again. The binlog shows that in any mode, and the catalog's `CREATE_TIME` shows it without the binlog. It counts only together with a named table, since a tool that drops unknown
  tables also makes an operator create ours again. `OPTIMIZE TABLE` moves that time too, so logged DDL is accounted for, and a time is compared only on its own server.
- **MongoDB.** At the drop of a named collection the stream waits, and a second stream looks ahead for as long as collections are dropped and filled. A drop of ours among those is the sign. It goes by the server's clock, so a backlog does not wait.
  My first pause of 0.5 s was shorter than a busy client took between a drop and its first batch. And my first sign also took the drop of a whole database, which the manual says is followed.

**Cost.** On MongoDB such a drop pauses the source for 2 s, and an import for up to 10 s. On Postgres, `pg_restore --clean` of one synced table now needs `adopt`, as a dump of one does on MySQL. So does a first import, if
newer foreign keys pin every older table. For a single table I ask that those keys be newer than the publication, since a schema's first table usually has some. On MySQL, so does an `OPTIMIZE` of both the record and a named table that is unlogged or purged.

**What no system could tell apart.** A load of some tables that is run by `psql`, `mysql` or a driver sends the server the same statements as a nightly import: drop, create, fill, add the key. A load of rows alone is a `TRUNCATE` and inserts. The rows do not
tell either, since an import may remove a row or give it a former value. One history is to wait and the other to go on, so no reader can do both. The same holds for `pg_restore` once its session has ended unseen.

**Open.** On MongoDB the start of a load is an import until it reaches our collection, so any bounded wait misses a longer load. Holding only the collection's readers, with no bound, would catch it, and would hold them for as long as an app keeps
inserting in batches. A load after `dropDatabase` comes when the rows have already left. On MySQL, a table that sorts before `_bucketsync` is replaced before the sign comes, in the two loads that show no `sql_mode`.

**Tests.** `a_dump_that_cannot_drop_an_older_table…`, `a_slow_restore_of_one_synced_table…`, `an_import_beside_older_foreign_keys…`, `a_dump_that_sets_no_mode_or_is_not_in_the_binlog…`, `upkeep_that_makes_tables_again…`,
`a_dump_that_is_loaded_beside_running_nodes…`, `known_issue_running_nodes_follow_a_dump_of_one_collection_on_mongodb`.
