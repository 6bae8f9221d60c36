# Deferring bulk changes to cold tables

## The problem

An update or delete needs its row's record, and each cold record was one random read on the commit's path. At 3,000 IOPS, a backfill of 200,000 rows in commits of 2,000 stopped every tablet for 23 s in 0.4.1, and an update of a million for 24 s.
The floor for a million random reads is 11 s at 20 million rows and 333 s at a billion, and no scheduler changes that. So the reads have to leave the path.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
| --- | --- |
| Shrink records until they fit in memory | About 20 GB at a billion rows |
| Publish from the old image, and find the replaced op later | Helps the table's readers too, but needs `REPLICA IDENTITY FULL`. An op names the op that it replaces, and no image has that id. |
| Hold the table, and copy it | Reads a billion rows because 200,000 changed |
| Queue the changes in a scratch file, behind a hold | No bytes in the log. But the slot is acknowledged past them, so a change of leader would cost a copy of the table. |
| **Write each change into the row index under a key of its own, behind a hold** | Each row passes through the log twice. In return any leader can finish, the last change to a row replaces the earlier ones, and the index does the sorting. |

## Figures

6 million rows with random UUIDs, 256 MB of memory, 3,000 IOPS and 125 MiB/s. Each is one run of a development build, on a machine whose load was about three times its cores. They need repeating on a quiet one.

| Job | Wait of another table's tablet, s | Wait of the table's reader after the last commit, s |
| --- | --- | --- |
| A backfill of 200,000 rows in batches | 25.2 and 33.8 before; 0.3 and 0.8 after | 25.3 before; 11.1 after |
| A purge of 200,000 in batches | 0.3 after | |
| One commit of 25,000 | 4.2 before; 0.3 and 0.7 after | 4.3 before; **9.6** after |
| One commit of a million | 24 in 0.4.1; **5.6** after | |

A pass reads a whole stretch of the index if 1,024 changes lie within 16 MB of it, and otherwise 32 records at a step. With 32 MB, the reader of the 25,000 waited 6.7 s and the reader of the backfill 12.1, but the other
tablet waited 0.9 and 1.4 s. 16 MB was kept for its margin to the target of 2 s.

## What it costs, and what is missed

- **The table's readers can be worse off.** They get no checkpoint while the hold lasts, even if they are new, where before they had late ones. After a minute, new transactions are looked up at once until the hold has ended.
  If every definition reads the table, nothing is deferred. But ingest cannot know whether every *tablet* does.
- **A million rows in one commit still take over 2 s.** The stream is one queue, so they must all be read from the spool and written to the log before the next commit. Only letting later commits overtake would cure that.
- **It does not replace the read-ahead.** Tables with joins, groups or conditions on the clock are not deferred. A link that is out of date, or a deleted row whose time comes, could put a row in a bucket where it never belonged, and
  tablets can be sent superseded ops. Nor are tables of MySQL and MongoDB, whose columns have no lasting numbers.
- Passes run in the ordered stage, a step of at most about 130 ms at a time.

## Traps

- A deferred row is stored with its columns' numbers, so that a column which is added meanwhile costs no copy. Any migration that needs a copy makes the changes void. No copy starts until they are gone, since a copy leaves alone the rows that the stream has written.
- With several sources, a checkpoint can be published inside a commit. That commit may have replaced an earlier one's deferred change, so a hold ends only between commits.
- The limit of a minute first applied within a transaction too, which would have sent the rest of a huge one back to random reads.

Tests: `deferrals.rs` in ingest's Postgres tests. One compares every checkpoint with Postgres's own count and sum, while leaders, migrations, truncations and deploys follow bulk changes at random. The simulation defers nothing yet.

## Why it is switched off

A model that had not written it tried it with `memory_mb: 128` and 100,000 rows, on an uncapped disk. It found no wrong row through 38 kills of the leader, 20 kinds of DDL, deploys and restores. But it found three faults, each in one run.

| Fault | Figures | The likely mend |
| --- | --- | --- |
| A steady job of 600-row commits starves the table's readers, and their revocations. A hold ends only after a pass in which nothing was deferred. | In 12 s, 1 checkpoint where 0.4.1 gave 152. In 135 s, a gap of 74.8 s. | Defer only while lookups are measured to be slow. The table's size does not show that. |
| `Deferrals::defer` stores the whole tuple, so columns that no query reads reach the log, the row index and the archive | A column of secrets was found in all three | Store only what is read, and copy the table if a deploy comes in between |
| `erase` is refused for as long as such a job runs | | It follows from the first |

The second breaks what the manual promises of unsynced columns, so nodes do not defer. Ingest's own tests still turn it on by `Options::cold_table_bytes`.

A change is deferred only on Postgres, for a table with a key that is not one integer, that no query joins, groups or reads the clock on, and that some definition does not read. Its transaction must have changed about 500 of its rows,
and the row must be under 4 kB, keep its key and have no value left out. Commit c85e1af9 has the manual's section.
