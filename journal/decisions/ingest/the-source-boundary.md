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
probably about 1%. The boundary by itself has not been timed on a quiet machine.

### Speed against the release

Did Postgres's ingest get slower since 0.3.0? Release builds of fd7b372 and of "Let a connection's end stand over its own open report" ran
alternately, three times each with no warm-up, on a 32-core AMD EPYC virtual machine that ran nothing else, with Postgres 15. This compares
whole versions, so it also counts joins at ingest, the leader's packing of rows and all other changes between them.

- **One table.** One node copies a million rows of about 270 bytes into 1,000 buckets, timed from its start until its readiness probe passes.
  It is then paused while Postgres commits 100,000 transactions of up to five updates, to the keys `random()^3` from a fixed seed. The backlog
  is timed from its waking until a write checkpoint is answered. CPU is read from `/proc`, and again a little later for work that was put off.
  No rows were compared with the source's.
- **Fieldline.** `bucketsync-fleet bench --bucketsync BUILD --only ingest`, with `--launch 3` and with `--launch 1 --tablets 2000`. The newer
  simulator drove both builds through 500,000 changes, and found no wrong answer.

The machine's host became short of CPU from the fourth run on. The columns are in the order of the runs.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds that the virtual CPUs waited for the host's | 0.3 | 0.2 | 0.7 | **77** | **92** | **90** |
| One table: the copy, s | 2.02 | 1.33 | 2.13 | 1.75 | 3.34 | 1.99 |
| Its CPU s | 5.31 | 6.69 | 5.47 | 8.25 | 8.08 | 9.39 |
| The same, 4 s later | 6.16 | 7.16 | 6.36 | 8.83 | 9.32 | 10.05 |
| The backlog, s | 2.52 | 2.52 | 2.44 | 2.54 | 3.39 | 3.45 |
| Its CPU s | 5.28 | 4.65 | 5.29 | 5.14 | 6.14 | 6.93 |
| The same, 2 s later | 5.34 | 4.68 | 5.32 | 5.18 | 6.69 | 7.16 |
| Fieldline on three voters: first copy, s | 1.17 | 1.14 | 1.20 | 1.47 | 1.59 | 1.74 |
| Ingest, 1,000 changes/s | 159 | 161 | 149 | 102 | 98 | 94 |
| Its CPU s | 12.21 | 12.24 | 16.44 | 14.44 | 14.98 | 15.42 |
| Catching up after the last write, s | 0.03 | 0.04 | 0.04 | 0.05 | 0.04 | 0.04 |
| Memory in ingest, MB | 671 | 735 | 626 | 672 | 538 | 653 |
| Fieldline on one node: first copy, s | 0.82 | 0.93 | 0.82 | 1.35 | 1.09 | 1.18 |
| Ingest, 1,000 changes/s | 168 | 169 | 156 | 106 | 106 | 119 |
| Its CPU s | 5.66 | 5.58 | 6.69 | 8.08 | 8.32 | 7.66 |
| Catching up after the last write, s | 0.21 | 0.26 | 0.41 | 0.04 | 0.04 | 0.03 |
| Memory in ingest, MB | 219 | 236 | 209 | 207 | 171 | 214 |

The medians mostly set an undisturbed old run against a disturbed new one: by them Fieldline's rate falls by 31% on three voters, although
the old build is as slow in its own disturbed run. Only the first and third pairs ran under like conditions. That choice was made after
seeing the runs, so the medians stand beside them.

| New over old | First pair | Third pair | Medians |
| --- | --- | --- | --- |
| One table: the copy's time | 0.66 | 0.60 | 0.82 |
| Its CPU, 4 s later | 1.16 | 1.08 | 1.39 |
| The backlog's time | 1.00 | 1.02 | 1.01 |
| Its CPU, 2 s later | 0.88 | 1.07 | 0.97 |
| Fieldline's ingest on three voters, CPU | 1.00 | 1.03 | 0.96 |
| On one node | 0.98 | 0.92 | 1.15 |

- The large copy is faster: every new run beat every old one. It takes more CPU in every pair. No profile was taken, so the cause is unknown.
- The backlog takes the same time, and its CPU shows no direction.
- Fieldline's small first copy on one node is 0.1 s slower in both like pairs, and on three voters 0.15 s slower in one. The three voters hold
  7 to 21% more memory in every pair.
- Fieldline's ingest is within the 5% that it may cost more in both like pairs, but that proves little: the old build's two undisturbed runs on
  three voters differ by 35%. Sixteen pairs of an earlier build, on a busy machine, had given 7% more (1 to 14%). To settle it takes
  about ten undisturbed pairs or more, with a backlog that lasts longer than three seconds.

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
