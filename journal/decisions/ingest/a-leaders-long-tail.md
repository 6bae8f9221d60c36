# A leader's long tail

## The problem

At full size a two-core leader with 17 replicas took about 72,000 changes a second, against an aim of 100,000. Its machine
spent them like this:

| Share | Work |
| --- | --- |
| 20% | Its own store |
| 15% | Lookups in the row index |
| 12% | Rules and digests |
| 12% | The test machines' tunnel |
| 11% | Raft, TLS and the log's file |
| 9% | The ordered stage |
| 8% | zstd |
| 5% | Writing and merging the row index |
| 8% | Idle, and the rest |

No function took over 6%. The leader sends each entry, compressed once, only to the two other voters.

## The floor

By estimate, in µs on the development machine: 1.2 to parse a row and write its JSON and digest, 0.4 for a lookup's five cache misses, 0.6 to
number and encode it, 1.2 for zstd, 0.6 to write and send 214 bytes, 0.4 to merge the index, and [2.9 for the store](../store/what-a-change-costs-the-store.md#the-roofline).
That is 7.3. Each entry adds about 1 ms, whatever its size, and an idle leader takes 5% of a core for heartbeats and gossip.
At 25,000 changes a second those two are another 4 µs.

## Measuring

Three voters and Postgres on one 32-core machine, with Fieldline at 100,000 tablets (7.6 million rows). The leader has two cores
and a real disk. The machine's load was 50 to 140, so two clusters ran side by side, one on each build, and changed places between
runs. Figures are CPU time, by thread where a change affects only some. A backlog is 2 million changes, written while the nodes are down.

## Each change

Besides [the row index](the-row-index-in-memory.md) and [the stream's packets](full-packets-at-the-rated-load.md):

| Change | Gain by itself |
| --- | --- |
| An entry that already has 128 kB waits 20 ms to fill, and not 5 | In a backlog, 118 entries a second became 53 to 64. The cluster's threads took 2.2 and 2.5 µs a change, against 3.0 and 2.8. Every node has half as many entries. |
| The overlay drops a write once workers' reads include it, and not after 4 MB | Its lookups were 3.0% of a backlog, and became 1.5%. In a first copy, where 8 MB of small rows are in flight, they went from 4.2% to 3.0%. |
| An entry is sealed from its own list of writes, and not by looking each up again | The overlay's lookups took 0.10 µs for a row of a first copy, against 0.22. Sorting the longer items gave back about 0.02. |
| With one thread for sockets, the ordered stage is that thread | At 25,000 changes a second, 890 thread switches became 530, and ingest's 8.9 µs became 8.3. In a backlog, 5.7 became 5.2. A first copy took as long, in two pairs of runs. |
| Fields in a `Vec`, a row checked as UTF-8 once, and a record's UUIDs not parsed again | The workers' copying went from 2.2% to 1.0%, and UTF-8 from 1.0% to 0.5%. Parsing UUIDs was 0.6%. |

Inline vectors of 24 fields had been chosen to save an allocation. They were 600 bytes, and were moved several times for each row.

## Together

From 0265f0c to "Keep a large row index in the leader's own memory", with that cache's threshold lowered to suit the smaller data.
Neither build has that day's work on the store's merges.

| µs a change, the whole process | Before | After |
| --- | --- | --- |
| A backlog | 16.4; 14.9; 13.7; 13.0 | 10.7; 11.6; 11.6; 10.6 |
| 25,000 changes a second, for 25 s | 19.8; 23.5; 19.6; 19.7 | 32.0; 16.8; 16.4; 18.6 |
| A row of a first copy | 7.7 | 7.2 |

The run of 32.0 had the store's first regrouping in it, which took 15.3. **The aim of 14 is met in a backlog, and missed at the
rated load**, where the cluster's threads still take 5.9: 1.7 that they would take with no changes, and about 2 for each entry's
fixed cost.

On the fleet, one run each and on different machines, with the store's changes too: a backlog went in at 78,300 changes a second,
against 72,000, and the first copy took 147 s, against 199. **The aims of 100,000 and 90 s are missed.** The first copy is bound by
the leader's CPU, of which applying, flushing and merging take 40%. We have no profile of that backlog.

## Tried, or weighed, and left

| Idea | Why not |
| --- | --- |
| Other zstd settings | On real entries, level 1 gives 3.16 to 1. Level -1 gives 2.61, a table of 512 slots 2.81, and longer steps 2.29 to 2.98. The machine was too noisy to rank their speeds, but each adds bytes for every node, and on the fleet a byte costs about what compressing it does. |
| Derive the voters' part from the shared part | It is 64 of a change's 214 bytes, and 45 of those repeat the op. That is about 2% of the leader, for a new form of entry and more work on followers. |
| Reuse the log's files | Fresh pages and the file system's journal are about 3%. A reused file would hold erased rows in its tail. |
| No heartbeat after a recent append | About 0.4 µs at the rated load, by the count of calls. Heartbeats' round trips are how a late peer is told from a dead one. |
| Two reads of the stream in one entry | About 1 µs at the rated load, for 20 ms more from commit to tablet. That figure has no room. |
