# At the limits of 0.5.1

## The questions

A busy 32-core machine with 70 GB of free disk could not answer these. Its stalls are its neighbours', and the rows do not fit.

1. Is a bucket of 20 million ops right when it is compacted under 5,000 readers and writes, on real nodes that are killed?
2. What does a node with a hard limit on memory do with twice the streams that it may open, and ten times the arrivals that it can serve?
3. Do a first copy, `verify`, a deploy, a backfill and a restart of 150 million rows end on a capped disk? Do budgets of 256 and 384 MB hold?
4. What stalls unrelated tablets on a slow disk, beside a deploy and with no job?
5. Do tens of thousands of new seeds of the simulation pass?

## The machines

Up to nine virtual machines with eight cores and 24 GB of free disk each, for an hour, which was 64 core-hours. Their processors differ, and each figure is of one run unless it says otherwise. *Before* is d2ea5cb0.
*After* adds the fixes below. A cgroup held each node, with its page cache, to its budget. Postgres was version 17, with `fsync` off.

## 1. A bucket of 20 million ops

Three voters of 1,024 MB, Postgres and the simulator shared one machine. With compaction paused, the one bucket of `--shape global` took 20 million updates of its 200,000 rows. Then 5,000 tablets came within 10 s,
of which 301 had synced before those updates. Five seconds later all three nodes began to compact, under 500 changes a second. A node was killed every 30 s, six times in turn, and told to compact again after its restart.
The first two kills came in mid-compaction.

| | |
| --- | --- |
| Rows sent | 1.28 billion |
| Streams that failed, and were resumed elsewhere | 17,032 |
| Checksum mismatches; buckets downloaded again | 0; 0 |
| Rows compared with Postgres | 3.4 million, of 17 tablets. None differed, and `verify` passed on every node. |
| A node's store | From 2.48 GB to 128 MB |
| A node's peak memory | 534 MB |
| A tablet's wait, p99 | 505 s. The simulator had most of the eight cores, so this says nothing of the nodes. |

## 2. Twice the streams, and ten times the arrivals

One node had two cores, 1,024 MB and 20,000 files. 36,000 new tablets came within 2 s, where it finishes well under 2,000 a second. Each then stayed for 20 s and left for 25, under 3,000 changes a second.

The node held about 16,300 streams, and gave the rest a 429 that says why. `status` said that it was short of CPU. It peaked at 720 MB. Every tablet was served, half within 15 s and 99% within 53, and connected ones had
their changes within 1.2 s at p99. It was healthy as soon as the load left. Two runs verified 2 million checkpoints with no mismatch.

The simulator compares rows only once all of a process's tablets are connected together, which this load forbids. One process of six got that far: 135,850 rows of 327 tablets, all right.
A first run is left out. Its tablets all called one loopback address, and ran out of ports.

## 3. 150 million rows, and small budgets

The voter had 3,400 MB, and a disk capped at 3,000 IOPS and 125 MiB/s. Postgres was on another machine, and took 2,500 changes a second. The rows were narrow, with integer keys, in 1.5 million buckets: random keys or
wider rows would not have fitted the disk. Ten tablets compared their rows with Postgres every ten seconds, 239 times, and never differed.

| Job | Took | An unrelated tablet's longest wait, s |
| --- | --- | --- |
| The first copy | 7.5 min, at 333,000 rows a second | |
| `verify`, before | 7.1 min | **8.4** |
| `verify`, after, of a store that the deploy had grown by a quarter | 9.1 min | 0.8 |
| A backfill of 2 million rows in key order, at 18,500 a second | | 0.3 |
| A deploy that reads the table, and adds a fifth of its rows, before | 9.3 min | **3.9** |
| `kill -9`, with the page cache dropped | Ready in 3 s | 4.9 |

The process peaked at 1,720 MB. The deploy was not run again after the fixes.

`bucketsync-fleet grown --capped --rows 10000000 --rate 5000` ran in the small budgets:

| Budget | Before | After |
| --- | --- | --- |
| 256 MB | **Killed** in the first copy, in four runs of four | Both runs passed the first copy and `verify`. The one that was followed further ran a deploy for ten minutes, unfinished, and tablets waited 1.3 s at most. |
| 384 MB | **Killed** in the deploy, in the one run | Both runs passed all three. Tablets waited 0.9 s at most. |

[The bug](../bugs/ingest/bug-a-first-copy-outgrew-a-small-budget.md#a-third-cause) has what changed.

## 4. Stalls on a slow disk

Three causes were found, and fixed:

- [A sample let cold batches stall everyone](../bugs/ingest/bug-a-sample-let-cold-batches-stall-everyone.md), for up to 22 s.
- [A deploy read its records twice](../bugs/ingest/bug-a-deploy-read-its-records-twice.md).
- [A copy's keys were written in bursts](../bugs/ingest/bug-a-copys-keys-were-written-in-bursts.md).

| Beside this, an unrelated tablet waited | s |
| --- | --- |
| An insert of a million rows, before; an update, after; a delete, after | 0.2; 0.4; 2.0 |
| The backfill of an unread column in 5 million rows, before | 0.4 |
| `ADD COLUMN … DEFAULT` in 5 million rows: before; after | 2.9; 1.2. Its own readers waited 98 and 73 s. |
| An import of 10 million narrow rows, before | **15.4** |
| No job, in two spells of 30 s at 25,000 changes a second, before | 0.6 and 0.1 |

The import's floor is [Postgres's own sender](../decisions/ingest/what-a-bulk-jobs-readers-wait-for.md#what-stands-in-the-way), which we did not measure again. The stalls of 3 s with no job did not come on an idle machine.
The runs that showed them shared one machine three at a time, which may be the cause.

## 5. Seeds

| Mix, before | Seeds | Failed |
| --- | --- | --- |
| `--disasters --tenants` | 3,080 | 5. One took a commit back unasked, one asked for an operator without cause, and three did not recover. |
| `--disasters --several` | 3,000 | 0 |
| `--tenants --ingest`; `--several` | 1,500 each | 0 |
| `--disasters`; `--ingest`; neither | 1,500; 1,000; 1,000 | 0 |

A second cluster of eight such machines ran 12,600 new seeds at bdc393cc, which has the fixes of restores and waits, for 14 core-hours. [Three failed](../bugs/restores/bug-three-new-seeds-with-disasters.md).

| Mix | Seeds | Failed |
| --- | --- | --- |
| `--disasters --tenants` | 3,200 | 1 |
| `--disasters --several` | 1,800 | 1 |
| `--disasters` | 2,800 | 1 |
| `--ingest --tenants`; `--ingest`; `--tenants` | 1,600 each | 0 |
