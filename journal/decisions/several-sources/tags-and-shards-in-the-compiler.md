# Tags and shards in the compiler

## The problem

One cluster is to read a directory and its shards. A sync config names a table as `"tag.schema".table`, and sources that share a tag each hold a part of every table.
The compiler ignored tags, and is run with no source at hand, at every start of every node. Four things had to be decided: where the list of sources comes from, what a tag does to a fingerprint, how
one source's ingest gets its part, and what a join between sharded tables means.

## The layout is stored with the config

A plan depends on which tags are sharded, since that decides joins at ingest and the keys of `same_shard`. Nodes must agree on the plan, and their `service.yaml` files differ during a rolling restart.

| Option | Against |
| --- | --- |
| Compile by each node's own file | A node that is restarted with a new shard would find other fingerprints than the catalog has |
| Compile as if every tag were sharded | A directory's own joins would be refused, or get a key that they do not need |
| **Store the ids and tags in the catalog at the deploy** | A source that is added later has to be judged against a plan that did not know it |

That judgement is `Plan::layout_errors`, which is the same check that a compile runs. With one connection nothing is stored, so those catalogs have the bytes that they had.

**A trap.** With one connection, `"directory.public".members` is read from that connection. If a shard is then added, the stored plan must not read `members` from the shard as well. So a pattern
remembers that its tag was ignored, and the shard is not read until the config is deployed again.

## A tag in the fingerprint

| Option | Against |
| --- | --- |
| Never | Equal queries on two tags would be one definition. Moving a table to another tag would keep its buckets, with the old source's rows in them. |
| Always | A config that has tags and one connection would download everything after an upgrade |
| **Only a tag that counts, and is not `default`** | The first deploy for several connections renames the buckets of tagged tables |

In the usual shape those are lookups, which no tablet downloads.

## One source's part

| Option | Against |
| --- | --- |
| Give every table name in ingest a tag | About 30 places match a name, and each could forget it |
| Put the tag into the schema's text | `"%".notes` would match other tags, and `schema()` would show it |
| Remove the other sources' queries | The row index and joins refer to queries by number |
| **Keep every query, and mark the other sources' patterns as matching nothing** | The config is compiled once for each source |

Ingest then keeps one set of rules for each source, and knows nothing of tags. Each table is typed by its own source, since the review sees only that source's tables. A second review,
of all sources' tables with their tags, finds ties across sources. Shards whose columns differ are reviewed one kind at a time, as a wildcard's tables already were.

**A wrong guess** was that this is enough. The table of types was closed against one database at a time, and takes two timestamps for written alike. Postgres's has six digits after the second and MySQL's three, so a denial by
one would have missed the other. Ties between two kinds of database now have a short list of their own.

**Another** was that a deploy is the only time to look across sources. A migration of the directory from `integer` to `text` passed its own review, and the denial then missed. So each source's review also has the others' last
descriptions, and keeps the errors that neither side has alone. Two shards that each agree with themselves, on different types, needed a rule of their own, since a review takes one table's kinds at a time. A source whose columns change has the others reviewed again, since that may end their holds.

## `same_shard`

The compiler adds `a.shard() = b.shard()` to each branch, between its tables of one sharded tag, and ingest binds that to the source's id. Keys, lookups, denials and joins at ingest then need no change.

Tying every table to the synced one would give the planner a new way from one table to another, by the shard alone, and it could choose to read a shard's whole table. So each equality is put beside one that the query has,
and only tables that nothing ties get one of their own.

The meaning is "the union of what the query gives on each shard, beside the directory". The test compares exactly that, for 12 forms of query on random rows, joined and unjoined, and requires that the answer without
`same_shard` differs for each form. A recursive query would need the shard as one more column of the tree, and a bucket definition as one more parameter. Both are refused.

## Dependencies

They are read from the queries, and not from the plan's routes. A route also has lookups that the compiler adds, of the synced table itself, for deadlines and bridges. Those grant nothing, and would have made every shard
depend on every other. Circles are sought among sources, and not among tags, since a directory that is also a shard closes a circle that the tags do not show.
