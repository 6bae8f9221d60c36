# A row index made for the job

## The problem

At full size a four-core leader ingested 70,000 to 110,000 changes/s, and a burst of 100,000 a second took 9 s to drain
against a target of 5. Over half of a voter's CPU was the row index, on fjall: skip-list searches, filters and
compaction. Ten times the data cost 13.7 times the CPU.

A general store was doing four jobs that this one does not need:

| fjall keeps | We already have, or do not need |
| --- | --- |
| A journal | The replicated log |
| Changes in order as they arrive, in a skip list | Order only for a scan, which is rare. Followers never read at all. |
| Versions of each key, for snapshots | One version. A scan can copy the 16 MB that is in memory. |
| A block cache | The kernel's page cache |

We had also written about 150 lines around its traps: [two](the-row-index.md#two-traps-in-fjall) that lost or kept data, an
iterator that held 600 MB, and [a lock](../../measurements/the-fleet-at-full-size.md#the-slowest-1-of-commits-was-one-lock) that stopped ingest
for 200 ms.

## Options

| Option | Result |
| --- | --- |
| A hash map in front of fjall | Built earlier: 17% less CPU, and a third more memory. Reads and compaction stay fjall's. |
| The whole index in a hash map | Not built. 22.7 million rows would take about 2 GB on each voter, against a target of 1 GB for the node. |
| A hash table or B-tree on disk, updated in place | Not built. Each change dirties a 4 kB page on every voter for 50 bytes of record. |
| **A hash map that spills to sorted runs** | Built in 4e11764. The last commit on fjall is 1d1d357. |

Keys are 128-bit numbers, so a block stores the distance from the last key: two bytes for consecutive ids, where fjall's
had 16 less a shared prefix, and a sequence number. The same block is a log entry's index changes, a piece of a file and a
piece of a snapshot, and one merge serves scans, exports and compaction. A filter keeps a key's bits in one word, and
the oldest run has none. It is about 1,150 lines, against 530 before, and the build loses fjall's dependencies.

## Measured

Both builds alternately on a quiet 32-core machine, the node pinned to four cores, with 7.6 million rows
(`bench --launch 1 --tablets 100000 --only ingest --backlog 3000000`). The new build, 8b98c99, also has the changes of
the next section and a first change to the store's compaction.

| | fjall, 79a384c | Now |
| --- | --- | --- |
| First copy, 1,000 rows/s | 432; 532; 548 | 912; 895; 894 |
| CPU for 3 million changes, s | 71.1; 65.5; 71.3 | 36.5; 39.6; 37.6 |
| Ingest, 1,000 changes/s | 152; 156; 99 | 171; 170; 174 |
| Cores in use meanwhile | 3.6; 3.4; 2.4 | 2.1; 2.2; 2.2 |
| Memory afterwards, MB | 1,173; 1,194; 1,094 | 956; 924; 963 |

The rate rose less than the cost fell, because the node is no longer the limit: it uses half of its cores, and waits for
Postgres's one decoding process. In one pair of runs on a busy machine, with 6 million rows, the index's files took
210 MB against 531, and the node wrote 1.7 GB for 2 million changes against 2.9.

## Where the bottleneck went next

With fjall gone, a first copy was held by three stages that each ran on one thread.

| Stage | Share of the node's CPU | Change | Afterwards |
| --- | --- | --- | --- |
| Compressing entries | 12% | On the worker pool, in order | The same work, side by side |
| The leader unpacking what it had just packed | 2.7% | It keeps the plain bytes until it applies them | Gone |
| The overlay: a map with an eviction for each key | 9.3% | Two of the index's own buffers, each dropped whole | About 7% |
| Inserting into the index's buffer | 5.2% | Eight consecutive keys hash to neighbouring slots | 2.3% |

The last helps only tables with integer keys. It costs others nothing, since their keys are hashes already. The profile is
now flat: in a backlog no function has over 6%, and that one is zstd.

## What went wrong

The power-loss test failed on the new index, at its own guard: "nothing was unsynced". It had relied on fjall's journal, the
one file that was always unsynced, and so had seldom cut the file that matters most. It now
hangs a node's syncs until the *log* has unsynced writes, and then cuts the power.

The benchmark's figure for a huge transaction's memory came out as 0.02 MB. The first copy had become so quick that its
memory had not been given back when the transaction began. The benchmark now waits for memory to stop falling.
