# Imports, seed scripts and `OPTIMIZE TABLE` passed for dumps

**Found by** a tester of [the last signs of a dump](bug-dumps-that-passed-for-migrations.md). No release has these.

| Source | What was done | Result | Cause |
| --- | --- | --- | --- |
| MySQL | `OPTIMIZE TABLE` of every table | All sync waited for `adopt` | MySQL logs it after its last table. Until then the catalog has new times that no DDL explains. |
| Postgres | An import that adds its keys last, beside a later view or foreign key | The same | Such a dependent excused the older table's survival. |
| MongoDB | A seed script that drops every collection | The same | It drops ours too. |
| MongoDB | One collection was dropped and filled every 1.5 s | Other collections were 8 s late, where 0.5.0 takes 0.1 s | The stream looked ahead at each drop. |

**Fix.** Those signs are deleted, by [one rule](../../decisions/restores/no-guessing-of-dumps.md). So are two earlier ones with the same fault: on Postgres, an import of all the oldest tables with their keys last, and
on MySQL, the import of one table from `mysqldump`.

**Tests.** `upkeep_that_makes_tables_again…`, `a_table_that_is_imported_from_a_dump…`, `an_import_beside_a_later_view…`, `an_import_that_replaces_every_table…`, `a_seed_script_that_drops_every_collection…`.
