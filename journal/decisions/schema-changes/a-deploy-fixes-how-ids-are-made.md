# A deploy fixes how ids are made

In 0.5.0, `*` chose a row's id anew for each partition and after each migration: the column `id` if there was one, and else the table's key in its own order of columns. Testers found four bugs in that one choice, and checksums showed none of them.

## The design

Each table stores an *id rule* for each name under which a query leaves its ids to `*`. A rule is `id`, or the key's columns in order. While an active query uses the name, the rule stays:

- A new partition or shard takes the rule of its relatives, and nodes with empty disks take it from the source's record.
- A renamed column of the key is followed by its number.
- A table that does not fit its rule is treated like one whose types no longer fit: its rows stay, and its readers are held.
- A table of 0.5.0 takes the rule that its stored description gives, before the source is described again. So its ids stay.

## Options

| Option | Outcome |
| --- | --- |
| A rule for each definition | Any edit of a filter makes a new definition, which would take a new rule and rename every row. |
| A rule for each query's pattern | Tenants' tables under a wildcard may differ at the first deploy, and 0.5.0 served them. |
| Hold the readers when a column `id` is added | Simpler, and the ids would always be those of a fresh cluster. But adding a nullable column is the first step of a routine migration, and it would stop all sync for those tablets. |
| **A rule for each table and name, which hides a later `id`** | Nothing stops until the key itself changes. A fresh cluster with no record gives other ids, so `status` asks for `SELECT *, id`. |

For tables that each have a key of their own, the table's name could go into the id. That would change the ids of everybody whose keys come from one sequence, and again whenever a partition is renamed. Such a query is refused instead, unless the key has a UUID. To tell a parent's key from a partition's own, Postgres's description now has the keys of a partition's ancestors.

## What it costs

- A key that is moved to other columns now holds the query until a deploy. It used to rename every row in silence.
- Beside a mask, `*` gives no renamed column. So renaming a column of the key holds such a query too.
- After the upgrade, a table is compared with the source once if its id can be NULL, its query hides its key, or its rows are grouped.

## The rule belongs to the config

The design above kept a rule only while an active query read that very name. A tester lost it by a rollback and by a rename, and the tablet had 0 of 100 rows. `schema/ids/choice.rs` now lists the five places that a rule can come from, in order.

| Where to keep a rule that no query uses | Outcome |
| --- | --- |
| On the table, for ever | A table that no config reads is forgotten. And after the manual's migration to `id`, any later `SELECT *` would go back to the key. |
| In the catalog that nodes are sent | A rule follows renames and new tables, and a catalog never changes. Nodes have no use for it. |
| In the history's entry, for `rollback` alone | A team that deploys from a file rolls back by restoring the text, and would get other ids. |
| **In each source's state, by the config's text** | One lookup serves `rollback`, a restored text, a standby, and a table that is dropped and created again. |

The state is written often, so a wildcard is stored as one rule and its exceptions, with names hashed.

A config that returns may meet a `*` in service that goes by `id`. One table cannot have two rules, so the stored rule takes over at the switch, under a repair. That is the only case in which a served rule changes.

A tester found three holes in the first version of this. A stored `id` never took over from a served key, so a rollback of a rollback gave other ids. Two tables that replaced one both took its key, and clashed. And a partition's own order of columns was not stored with the config.
