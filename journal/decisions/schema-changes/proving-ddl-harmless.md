# Prove a migration harmless, or copy

## The problem

The first release compared a table's description before and after. That was wrong in both directions.

- It missed whatever was undone between two descriptions. Dropping the key, adding 1 to every id and adding the key again
  left 1 row of 5. A partition that was created, written and dropped left its rows for good. So did an enum label that was
  added, used and respelt.
- It took every difference for damage. A nullable column copied the table and sent every row again, to add a null.

And a name that stopped resolving read as NULL, so renaming `private` made `NOT private` send the private rows.

## Two witnesses

| Option | Verdict |
| --- | --- |
| Copy at any new version of any catalog row of the table | Right, but `GRANT`, `CREATE INDEX` and `SET DEFAULT` would each hold the fleet for a copy. |
| Copy if the version changed and the stream wrote the table before we saw it | Under steady writes that is every time: the catalog is read some milliseconds after the DDL. |
| Event triggers | They need a superuser, and objects in the user's database. |
| **Versions say that something was touched; the stream says in which shapes it was written** | Chosen. |

The catalog is ahead of the stream, so its open questions are stored with the WAL position at which they arose, and are
dropped when the stream passes it. Each rule came from a migration that beat the rule before it:

| Migration | What shows it |
| --- | --- |
| Two columns swap names, are written, and swap back | After a new version of a column that is read, a streamed shape must be an exact prefix of the description. |
| `a` is renamed, another `a` is added, written and dropped, and the first is renamed back | A prefix proves nothing once a column has been dropped, so a drop beside an altered or added column copies. `relnatts` shows a drop that left no other trace. |
| The key is dropped and added again under `REPLICA IDENTITY FULL` | The constraint's OID. The index's would do too, but `REINDEX CONCURRENTLY` changes that. |
| A partition comes and goes under `publish_via_partition_root` | The root's catalog rows do not change at all. But pgoutput declares the partition straight after the root, before its first change. |
| A partition is created, written and truncated in one transaction | Nothing does: the file is kept and the truncation is not streamed. A write by the creating transaction therefore copies. |
| A label is added, used, renamed, and another takes its old name | One new label can only be itself. With several, a value that uses one before we saw them copies. |

A partition is known to be empty if it was created attached, or has no pages, and the stream has not declared it since.
`ATTACH` rewrites the `pg_attribute` rows of a partition's own columns and never that of `ctid`, which tells the two kinds apart.

## What is not proven

[Counting dead rows](counting-dead-catalog-rows.md) has since closed this.

`ALTER PUBLICATION … SET (publish = …)` to the same value looks just like turning deletes off and on again: one row with a
new `xmin`. Only its `ctid` hints at how many versions there were, and a vacuumed page can mislead. If it moved by exactly
one slot the tables are compared in the background, and otherwise their readers are held. So the no-op costs a copy, though
no wait.

## New columns

A client takes a missing key for NULL. So a column that is added with no default is *sparse*: `*` omits it while it is NULL,
for good, and every stored digest stays right. In a table with no key, trailing NULLs of such columns stay out of the row's identity too.

A default has to reach every row at one checkpoint. Filling it in place holds the readers for the whole copy. Publishing it
row by row shows a state that the source never had. Instead the column is withheld from the served definitions, and they are
deployed again under new names. That makes tablets download all of those definitions' tables, so small tables are still filled in place.

## Names that stop resolving

Holding a definition is not enough by itself. Had it gone on being evaluated with NULL, the private rows would have been in
the log, and a tablet would have been sent each PUT and its later REMOVE. So a definition that lacks a column is not bound at all.

Emptying tablets when a table goes is right if it was dropped, and wrong if it was renamed or unpublished. The OID tells which.
A held table's rows are kept, so that publishing it again sends only what differs.

A partition that was never published is a problem and holds nobody. Holding would be stricter, but a job that creates a child
table each night would then stop the fleet each night.

## Reading the catalog

`pg_get_publication_tables` opens every published table on Postgres 16 and later, so a lock on a table that no query read
stopped everything. The membership is now worked out from the catalog's own rows, and a test compares the two for each kind of
publication. Columns are fetched again only for relations whose hash of row versions has changed.

## Waits

[Another entry](../../measurements/figures-of-earlier-releases.md#schema-changes) has the last three runs. Three earlier ones ran singly, with autovacuum on, at
load averages of 45 to 180. These are the longest waits of a tablet that does not read the table:

| Migration | Seconds in each run |
| --- | --- |
| Create an empty partition | 0.07, 1.03, 0.08 |
| Set publication options, unchanged | 0.24, 0.16, 0.13 |
| Add a column with a constant default | 0.69, 3.09, 0.49 |
| Drop a column that `*` reads | 0.48, 1.54, 0.41 |

In the second run two statements took 1.0 s, which is how long DDL waits before it cancels an autovacuum. The writer queues behind
it, so the benchmark now turns autovacuum off, and no statement has been slow since.

A seventh run, of the constant default alone, logged each wait over 0.3 s. Its longest was 0.74 s. They were spread over the whole
copy, and none came at the switch to the new buckets. So no hold causes them. Probably a commit queues behind the copy's entries,
which take longer to drain on a busy machine. Pacing the copy by that delay has not been tried, nor has a quiet machine.

With a stream for each table, ten times the tables first cost 10.1, 14.0 and 11.9 times the CPU. Each event of the first copy
looked up every table in need, and `validate` compared every name with every pattern. Both now use an index. Some cheaper scans
of all tables remain, so expect the growth to be worse beyond 2,000.
