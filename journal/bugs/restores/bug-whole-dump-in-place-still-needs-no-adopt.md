# A whole dump still took commits back with no `adopt`: on MySQL, and in two ordinary setups of Postgres

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** A published row left the tablet after `pg_restore --clean`, if the dump lacked a newer table or the restoring role did not own the publication. So it did
after `mysqldump app | mysql app`.

**Cause.** The only sign was that *every* followed table had gone with its schema or the publication, and only Postgres looked for it.

**Fix.** Any source may end its session with `Error::Reloaded`. The log keeps that sign until `adopt`, since a server shows it only once.

| Source | Sign |
| --- | --- |
| Any | The record has gone back while the server ran |
| Postgres | Most of the older tables have gone with the publication. Or several named tables and all older ones have gone, and one came back before its key, as `pg_dump` orders them |
| MySQL | The database is dropped. Or a named table or the record is dropped in the `sql_mode` that dumps set |

`pg_restore` drops and creates in separate transactions, so after a drop the catalog is taken only once it has stood still for 0.4 s. My first rule for Postgres took any
table that came back before its key. A nightly import does just that, and would have stopped all sync each night. The earlier rule on schemas also stopped it when the last tenant's schema was dropped, so that schema must now be one that a query names.

**Bugs in this fix.** The simulation found that a table which never had a key passed for a loaded one. A tester found that an import of the oldest table did, and so did a wildcard's
table that was dropped with the publication, and on MySQL a dump of a table that was absent. A slow load could also be recognized after its first drop had been published, which left
that table empty. Each sign now asks for more, so more loads pass for migrations.

**Cost.** Dropping the oldest named table on Postgres delays that source's stream by 0.4 s, or up to 3 s while DDL goes on. On MySQL, loading one table's dump needs `adopt`.

More kinds of load still passed for migrations. [A later fix](bug-dumps-that-passed-for-migrations.md) had those. It was [undone](../../decisions/restores/no-guessing-of-dumps.md), and so were the signs
above that go by a named table's key or `sql_mode`.

**Tests.** `a_dump_that_lacks_a_newer_table_waits_for_adopt`, `an_import_that_replaces_one_table_needs_nobody`, `migrations_of_the_oldest_table…`,
`a_dump_that_is_loaded_in_place_waits_for_adopt_on_mysql`, `a_dump_that_is_loaded_while_the_nodes_are_stopped…`, `a_record_that_goes_back_on_a_running_server_shows_a_dump_for_good`.
