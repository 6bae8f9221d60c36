# The source boundary

## The problem

A second kind of database could not be added. 66 of the ingest core's 117 files imported Postgres's types, in 14 concepts, from
publications and WAL positions to dead catalog rows. Connecting, the review of a description and the reading of each change all
mixed what Postgres had proven with what tablets should then see.

Postgres's behaviour, stored data and key bytes had to stay as they were.

## Options

| Option | Verdict |
| --- | --- |
| Have MySQL and MongoDB implement Postgres's traits, with made-up OIDs and transaction ids | No change to the core, but every Postgres rule would run on fiction. |
| One `Table` with all of Postgres's fields optional | The same, in the stored data. |
| A pipeline that is generic over the connector | Each type from the state up gets a parameter, and the core is compiled once for each source. It would save about two indirect calls a row. |
| One set of traits for all three, with a schema tracker in each connector | MySQL and MongoDB would each have written the same tracker, against the core's inner types. |
| **Two levels** | Chosen. |

Only the last was built. The small level is `sources/api`: describe, stream, scan, keep a record. The core has one tracker and one
way to connect for every such connector. The wide level is `ingest::extension`, and Postgres alone uses it, from `ingest/postgres`.
The core depends on no Postgres crate.

The wide level is wide: it lends out the writer, the copies and the driver. So the compiler now keeps Postgres out of the core, but
does not keep the core's inner types from Postgres. The stored fields that only Postgres fills, such as a table's changeover and its
slot's timeline, are still plain data in the core. Making them opaque would have reordered the stored JSON.

## Decisions

| Question | First idea | What was done, and why |
| --- | --- | --- |
| A transaction that is partly in the log | Skip as many changes as were applied, as for Postgres | It is applied again from its start. MySQL decodes by today's catalog and MongoDB may merge transactions, so neither repeats exactly. With keys, that is idempotent. |
| The end of a snapshot | A position | A position or the next marker. MySQL's executed set can lack commits that a snapshot sees. |
| Every source has a writable table | Assumed by the design | Wrong: PowerSync's MySQL guide grants only reads. So the record is optional, and markers may come between transactions. |
| Reserving op ids with no record | A record in the leader's memory | Unsafe. A deposed leader could number uncommitted ops above a ceiling that its successor never saw, and a cold start from its disk would believe tablets that have other ops under those ids. The ceiling is now committed to the log before it is used. This is reasoned, and no test makes that history. |
| Cascades | An index of children in the core | `Refetch`, on the mechanism for large values. The connector can name the keys, and the row index needs nothing new. |
| A cursor for each commit | Text | Anything that prints. A GTID set can be kilobytes, and only an entry's last is stored. |
| The default schema | Compile the rules with it | An alias in `public`. Nodes compile a config with no source at hand, and fingerprints would have had to change. |
| Row decoding | Raw bytes and a decoder for keys | Text tuples, and a decoder for values. Keys, kept values and scratch files already work on text, and Postgres's rows stay slices of the receive buffer. |
| Storing descriptions | One neutral form | Postgres keeps its own, through `OwnForm`. It judges the next description against all of the last. |

Two traps were in code that looked neutral. The feed waited for a commit before it passed a chunk on, so a marker between transactions
would have waited for the next write. And a description that was already on its way when `SchemaChanged` came could have counted as
the later one.

## How we know that Postgres is unchanged

Before any change, the simulation's digest was widened to cover the row index's part of each entry, and recorded for 24 seeds. The
renames, the new traits and the move to a crate each reproduced all 24. That held only because the monitor kept its five branches in one
`select!`, which draws on the seeded randomness.

Three differences are meant, and the simulation meets none. A domain over a fixed-size type no longer has its values kept when every
value is. `teardown` drops release 0.1's era marks before the slot, and not after. A few reasons for a copy no longer name Postgres.

### Speed

Release builds from just before and just after "Run ingest and the program on any connector" ran alternately, on a busy machine. One node
copied a million rows of about 270 bytes, and then drained 100,000 transactions of up to five updates, to skewed keys.

| CPU seconds of the node | Before | After |
| --- | --- | --- |
| The copy | 4.60, 6.64, 5.31, 5.81 | 6.68, 6.35, 6.98, 5.83 |
| The backlog | 4.00, 5.18, 4.85, 4.68 | 4.88, 5.05, 5.24, 4.89 |

The medians are 17% and 4% higher, but the old build's own runs differ by 44% and 30%, so these settle nothing. Profiles of four runs at
once, which shared the same noise, had 5,501 and 5,022 samples in ingest, the rules and Postgres's crates before, and 5,492 and 5,454 after.
The functions of the boundary itself had about 240 of a run's 26,000, some of which is decoding that used to be inlined. So the cost is
probably about 1%. It has not been timed on a quiet machine, nor since the move to a crate.

## The contract

Ten promises run on each source, and on a database in memory at both ends of the API: one that is exact and keeps a record, and one
that may only read, has vague snapshots and hides some changes. The judge keeps a sum of each state that the source has had.

Seven faults were then planted in the core, one at a time:

| Fault | Caught |
| --- | --- |
| `Recopy`, `Refetch` or `SchemaChanged` is ignored | At once |
| A row that is named again after a fetch's snapshot is taken from that snapshot | At once |
| Another database is not refused | Its test never ended |
| A table that came and went is not tracked | No. The tenth promise was added for it. |
| A snapshot with no known end is read at once | No, not even with the stream 30 ms behind. A test now withholds the stream. |

The first run on Postgres failed a restore. The test had swapped the two servers the wrong way round, so nothing had been restored.
