# Letting a table fall behind during a bulk job

## The problem

The stream is one queue, so any slow work in it delays every tablet. A bulk job brings two kinds.

- **Cold records.** An update or delete needs its row's record. At 3,000 IOPS, a backfill of 200,000 rows in commits of 2,000 stopped every tablet for 23 s in 0.4.1, and an update of a million for 24 s.
  The floor for a million random reads is 11 s at 20 million rows and 333 s at a billion, and no scheduler changes that.
- **Size.** A row costs about 8 µs of CPU after its commit, so a million take 2 s of four cores even in memory.

## Options for cold records

Only the last was built. The others were judged on paper.

| Option | Verdict |
| --- | --- |
| Shrink records until they fit in memory | About 20 GB at a billion rows |
| Publish from the old image, and find the replaced op later | Helps the table's readers too, but needs `REPLICA IDENTITY FULL`. An op names the op that it replaces, and no image has that id. |
| Hold the table, and copy it | Reads a billion rows because 200,000 changed |
| Queue the changes in order, behind a hold | It would suit every table, even the parents of joins. But a sweep can then serve only as many changes as memory can sort. At a billion rows that is no better than random reads, and a job of 100 million holds its readers for 9 hours. |
| **Write each change into the row index under a key of its own, behind a hold** | Each row passes through the log twice. In return any leader can finish, the last change to a row replaces the earlier ones, and the index sorts any number of them. |

## The first attempt, and why it was switched off

It is commit c85e1af9. A model that had not written it found no wrong row through 38 kills of the leader, but three faults.

| Fault | Cause | Now |
| --- | --- | --- |
| On a quick disk, a steady job left the table's readers with a gap of 75 s | It went by the table's size, and a hold ended only after a pass in which nothing was deferred | Two samples of 32 lookups are timed. The stream stops to let a table catch up. |
| Columns that no query reads reached the log and the archive | It stored the whole tuple | It stores the values that are read, by column number. After a deploy, the outputs that need another are left to that deploy's copy. |
| `erase` was refused for as long as a job ran | It waits for a moment with no hold | It first has the stream wait for every table |

Its passes also read the disk in the ordered stage, for up to 130 ms between two chunks of the stream. That would have capped the stream at 8,000 changes a second. The driver now reads each step.

## Options for size

| Option | Verdict |
| --- | --- |
| Store a huge commit's rows as above | It was tried: 5.6 s for a million, since they still pass through the one queue |
| Put an open transaction's rows into the log, while nobody waits | Any leader could finish. But rows that are rolled back reach the archive, and which columns are read is known only at the commit. |
| Keep the source's position at the huge commit, and read ahead of it | Every proof of continuity assumes one position |
| Keep the slot behind the huge commit, and read it again after a failover | It spares the copy, but needs a second slot and sender, or else everyone waits while Postgres decodes it again. It is the next thing to build. |
| **Leave it in the spool, and note in the log that the table has changes there** | The stream brings an outline. The commit's small tables are applied at once, so a job that also updates one row of a table that everyone reads holds nobody for that. A session that ends meanwhile costs a copy of the table. |

A later commit's row wins over the huge commit's, as the stream's does over a copy's. An update that leaves out a large value may need the huge commit's, so its row is fetched.
The huge commit's deletes are always stored, so a table that is emptied and filled again still sends only what differs.

## Somebody has to wait for a job that never pauses

A stock client has one `last_op_id`, so a reader of the table needs a checkpoint at which every table is at one commit. If the job outruns the disk, a pass always ends with another pass's worth waiting. Only stopping the stream gives such a checkpoint,
and the stop takes a whole pass. We stop it whenever the work should take under 1 s or a thirtieth of the readers' wait. So others wait under 2 s for the first minute of any hold, and for a thirtieth of the time after that.

**A wrong guess.** That rule first covered huge commits too. A tester sent 130,000 rows to each of two tables every 3 s, and their readers waited 100 s, where in order they waited under 10. The work is then CPU, which no sorting saves, and the queue only grows.
So from a table's third such commit in one hold, and while more keep coming, a stop may last as long as the readers have waited.

A session aims only at the newest checkpoint. So a table is not held again for 300 ms, or its readers would sleep through their chance.

## Joins

A change that is applied late is its row's latest, and meets the present links, so it is right. The danger is the other way round: a parent moves, and its child's old drafts follow. That puts a version of the row where it never belonged,
and tablets can be sent superseded ops. So a row that has a change waiting is not placed again. While its table has a commit in the spool, we cannot know which rows have, and each is noted for a pass.
Parents, shares and groups decide other rows' buckets, and are not deferred.

## Figures

The longest wait of a tablet that does not read the table. The cold table has 6 million rows with random UUIDs, in 256 MB of memory on 3,000 IOPS and 125 MiB/s. Each figure is one run, before the row index was in key order,
on 32 cores with a load of 65 to 135. The earlier ones are from other runs. All need repeating on a quiet machine.

| Job | 0.4.1, s | First attempt, s | Now, s |
| --- | --- | --- | --- |
| A cold backfill of 200,000 rows in batches; a purge | 23 | 0.3 and 0.8; 0.3 | 0.3; 0.8 |
| One cold commit of 25,000 | 6.4 for 20,000 | 0.3 and 0.7 | 0.5 |
| A million cold rows inserted; updated; deleted | 16; 24; 40 | 5.6 for the update | 1.0; 0.9; 1.7 |
| A million inserted; updated, in memory | 2.1; 2.8 | | 0.4; 0.5 |
| Filling an unread column in 5 million rows | 26 | | 1.2 |
| An import of 10 million narrow rows | 36 | | **10.4** |
| The leader dies in an update; an import of 2 million, with no cap | | | **3.1; 5.8** |

So storing changes gives the gain for batches, and overtaking that for large commits.

| A steady cold job, rows/s | For, s | The reader's longest wait, s | Another tablet's, s |
| --- | --- | --- | --- |
| 1,200 | 20 | 0.7 | 0.3 |
| 2,400 | 20 | 1.0 | 0.4 |
| 6,000 | 40 | 44 | 0.4 |
| 6,000, with the cap lifted but the same modelled disk | 15 | 11 | 0.6 |
| 20,000 | 40; 75 | 49; not measured | **7.5**; 0.3 |

We did not find the cause of the 7.5 s. The limit of a stop was 0.5 s in these runs, and was raised for the 11 s.

**What stands in the way of the import** is probably Postgres's one sender. With no bucketsync, `pg_recvlogical` was 15 s behind at the commit of 4 million such rows, which had taken 6 s to insert. The sender used 3.4 µs of CPU a row.
Every later commit is behind those rows in the WAL. A new sender must read them again too, which is the likely cause of the waits after a failover.

## Traps

- Any migration that needs a copy makes the waiting changes void. No copy starts until they are gone, since a copy leaves alone the rows that the stream has written.
- With several sources, a checkpoint can be published inside a commit. That commit may have replaced an earlier one's stored change, so a hold ends only between commits.
- A commit that is set aside must end in the entry that has its small tables. A new stream resumes by counting changes, and might not spool.
- Whether large values are kept depends on the whole row's size, so a stored change says whether its row was large.

## What it costs

The table's readers get no checkpoint while the hold lasts, even if they are new, where before they had late ones. So only transactions of 100 rows count as a job: a cold start or a burst of ordinary writes holds nobody.
If every definition reads the table, nothing is deferred. But ingest cannot know whether every *tablet* does.

With no job, a change costs a few more tests of a flag. Over a backlog of 400,000 changes, in five alternating runs, the ordered stage took 0.70 to 0.82 as much CPU as the log's thread before, and 0.72 to 0.79 after.
The whole node took 7.3 to 9.5 µs a change before and 8.1 to 10.6 after, so that machine could not have shown a cost of a tenth.

## Tests

`deferrals.rs` in ingest's Postgres tests, seven seeds in eleven of the simulation, and `bucketsync-checker soak --bulk`.
