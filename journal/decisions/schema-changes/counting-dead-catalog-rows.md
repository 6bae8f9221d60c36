# Counting the catalog's dead rows

## The problem

The manual admitted two things that "leave no trace in the stream or the catalog" if they begin and end between two probes, or while no
node runs.

- A partition gets a row filter of its own and loses it, or the schema of a filtered table is published and unpublished. Postgres decodes the
  writes in between by the passing entry. They were lost, or served against the filter, until somebody ran `verify --repair`.
- A table is created, filled while unpublished, published under a name that a wildcard matches, and dropped. Checkpoints from its
  lifetime lacked its rows.

Every visible row of the catalog is then as it was. The stream is no help either: pgoutput declares a relation only before a change
that it sends, and skips a transaction that it has filtered to nothing.

## Options

| Option | Verdict |
| --- | --- |
| Copy every exposed table after each gap in the probes | Sound only with a gap of zero. And it would copy every partition of a `FOR TABLE root` publication, the usual set-up, at each change of leader. |
| The [prepared statement](a-witness-for-partitions.md) that notices invalidations | It dies with the connection, and `ANALYZE` trips it too. A hold can be spent on that, but not a copy. |
| `n_tup_ins` of `pg_publication_rel` | A session reports when it is next idle, at most once a second. That could repair a wrong row, but not prevent it. A crash loses the count. |
| `pageinspect`, `pg_walinspect`, event triggers | They need a superuser, or objects in the user's database. |
| **Count the index entries that have no visible row** | Chosen. |

The trace was there all along. A deleted catalog row cannot be removed while a logical slot may still need it for decoding, and ours is such
a slot. So the row and its index entries outlast `VACUUM`, a crash and any downtime of ours. SQL cannot read it, but `EXPLAIN ANALYZE` of a
bitmap scan gives two counts, index entries and visible rows, and any role may run that.

## What a bare count gets wrong

| Fault | Remedy |
| --- | --- |
| One dead entry is vacuumed and another comes, so the count stays. An aborted `ADD TABLE` can be vacuumed at once. | The version also has the highest dead OID, found by 32 counts of ranges, only when something has changed. |
| An uncommitted entry is counted and the table is copied. The entry then commits, filters writes and is dropped: the same count and OID. | The version names the transactions that hold the lock on a publication, and changes when one ends. |
| Any publication's dead entry would copy all partitions. | The dead entries of each exposed table are counted by its own key, halving the list of tables. One partition is copied. |
| A dead entry stays counted until a vacuum, which so small a catalog may never get. | A plain index scan first marks the entries that no slot needs. |
| An idle position is acknowledged without a probe. The slot could then let go of the row before we had looked. | While any table is exposed, an idle position waits for the next probe, which comes within 50 ms. |
| The planner filtered on the heap what we had meant for the index, so each temporary table counted. The test of that failed 7 runs of 8. | `cpu_tuple_cost = 1000` for that statement. |

A passing table is found in the same way, by its dead dependency on its schema in `pg_depend`. That costs only a hold until the stream has
passed the probe, and a new connection holds anyway, so it needs no OID. The catalog's vacuum counters guard the count instead. They rise when a
vacuum ends, so one case is noticed a probe late: a probe falls inside a vacuum of `pg_depend` that has just removed exactly as many such rows as
a passing table has added. Checkpoints of those few milliseconds can lack that table. No row stays wrong.

Nothing is added to the probe unless a table is exposed, or a query has a wildcard or names a missing table. The extra statements share its round trip, and count
towards the cost by which probes are spaced. With 100 partitions on Postgres 15, `pgbench` ran each 2,000 times, three times over, on a loaded machine:

| Statements | Milliseconds |
| --- | --- |
| The probe | 0.35, 0.35, 0.34 |
| Dead entries | 0.12, 0.18, 0.13 |
| Dead tables | 0.17, 0.20, 0.26 |

In the ingest simulation, every fourth seed has passing filters, and their dead entries are vacuumed as early as Postgres could. With the entries hidden from ingest, 39
of those 50 seeds fail. With idle positions acknowledged at once, none does, because the next probe always came first. That remedy rests on the argument alone.

## Siblings

Listing which entries decide a table's filter turned up three more, none of them in the manual. The first failed its test before we had a fix.

| Between two probes | What shows it |
| --- | --- |
| With `publish_via_partition_root`, a synced table is attached to another published root, written and detached. Its changes arrive as the root's, or not at all. | `ATTACH` and `DETACH` rewrite the rows of all its columns, so no earlier writer of one is left, and leave a dead row in `pg_inherits`. With the first sign alone, `GRANT SELECT (id, crew, v)` held a million rows' readers for 3.4 s. |
| A filtered, partitioned table visits a published schema. The sender does not declare it again. | The writer of its row type, which records its schema. |
| The publication's options are changed and restored, and a vacuum has freed a slot, so that its row moves by just one. We took that for one change, and compared the tables only in the background. | `currtid2` follows a row's chain of versions from any slot, so it lists the versions that the page still has. |

We then ran 34 other migrations against the program, each with the node up and down, and 19 that should cost a million-row table nothing. The machine
was heavily loaded, so the times are only rough.

| Migration | Found | Now |
| --- | --- | --- |
| Another publication lists a partition, and is dropped | Held 5.7 s, by this change | Dead entries are counted for our publication only |
| `TRUNCATE` of an empty partition | Held 4.7 s for a copy of the whole table | It counts as a new partition: 0.07 s |
| A partition that is published by itself is renamed | Held 17 s, and every row removed and sent again | It keeps its rows, unless a query or an output's type has either name: 0.06 s |
| `REPLICA IDENTITY FULL` on a table with a key | Held 3.4 s for a copy | Unchanged |
| An object that a `regclass` value names is renamed | The row keeps the former name until it is written or verified | Unchanged then, and [followed since](values-that-name-objects.md) |

## Masks outlast the disks

`*, '***' AS ssn` goes on hiding a column after it is renamed, because the state has its table's OID and its number. Nodes with emptied disks
had lost that, and sent it. The list is now also a field of [the record](../restores/a-record-in-postgres.md), merged into the state at each connect before any
table is reviewed. It is written whenever a review changes it, and nothing waits for that: it matters only after a rename and a loss of every disk.

## What cannot be seen

- Postgres restored from a snapshot of its memory and disk, together with every node. Every byte that either side can read is then one that it really had at
  that earlier time, so no program can tell the two apart. Only the tablets know more.
- A column that was renamed before any cluster saw it under the name that a query masks. `*, '***' AS ssn` over a table with no `ssn` is also how a query adds
  a constant column, and Postgres keeps no former names.
