# A dump is not guessed from what happens to the app's tables

**Problem.** A dump that is loaded in place takes published commits back, and tablets should keep them until `adopt`. But a load and an import send a server the same statements. We added signs to tell them apart,
and three testers in a row found ordinary work that gave each new sign. [The last](../../bugs/restores/bug-imports-and-upkeep-passed-for-dumps.md) found four such kinds.

The two mistakes are not alike. After a missed dump, tablets have exactly the source's rows, and an operator has chosen to load it. After a wrong guess, every tablet stops until somebody acts, perhaps each night.
That also teaches operators to run `adopt` without reading.

| Option | Against |
| --- | --- |
| Narrow each sign again | Each narrowing missed more dumps, and the next sign for those stopped other work. |
| Wait and look ahead | MongoDB's look-ahead delayed other collections by 8 s, and still missed loads of over 10 s. |
| Go by `pg_restore`'s session, or a dump's `sql_mode` | Those name the tool, and nightly imports use the same tools. |
| **Count only the loss of what bucketsync itself depends on** | More dumps pass for imports. |

**What counts.**

| Source | Sign |
| --- | --- |
| Any | The cluster's record has gone back while the server ran. |
| Postgres | The publication has gone with most of the older followed tables, or every followed table has gone with its schema. |
| MySQL | A dump replaces the record's table, or its database is dropped. |

Only the first is a strict proof. The others destroy the publication, the record or all synced data, which no import or migration needs to do. A script that resets a whole schema or database does, and waits for `adopt`.

**Cost.** These loads now need no `adopt`, as in 0.5.0: on Postgres one that leaves the publication, with plain or partitioned tables; on MySQL one without the record, and a compact, unlogged or purged one with the current record;
on MongoDB one beside running nodes. Each source has a `known_issue_` test. In return, no drop of a table pauses a stream any more.
