# Raft decides what is committed, and nothing else

## The problem

openraft expects to own the state machine and its snapshots. Reading its source showed three things that do not fit a
store of many gigabytes with read replicas beside it:

- Its apply worker collects a whole committed range in memory. After a restart that is the whole retained log.
- A snapshot is handed over complete, and an error while installing it stops Raft for good.
- Read replicas would need a second copy of applying, trimming and copying, or else be learners that all draw on the leader.

## Options

| Option | Cost |
| --- | --- |
| The machine inside Raft, replicas as learners | The leader sends 19 copies of the log to 20 nodes, row index included. A snapshot is spooled to disk before it is installed. |
| The machine inside Raft, replicas with their own path | Two implementations of the parts that are hardest to test |
| **Raft moves a commit point in our log; everything else reads that log** | Raft's snapshot is a position with no data, which takes some explaining |

Only the last was built. A follower that is behind the leader's log leaves Raft, pulls a copy as a replica or a damaged
node would, and takes its seat again. The log passes openraft's storage suite.

## Figures

From `cargo run --release -p bucketsync-cluster --example measure`: three voters and a replica in one process, on one disk,
with a machine that keeps nothing and no TLS. One run, on a shared 32-core machine whose load average was 110 to 150, so
these are a floor.

| What | Result |
| --- | --- |
| Commit of 4 kB, one at a time | p50 1.9 ms, p99 13.7 ms |
| Commit of 100 kB, one at a time | p50 2.9 ms, p99 13.2 ms |
| 1 MB entries, eight in flight | 154 MB/s, with the log at 480 MB afterwards |
| Barriers on the replica, 1,000 callers | 275,000 a second, p50 3.1 ms, p99 9.3 ms |
| A copy of 2.1 GB | 8.7 s |
| Leader killed to first commit, ten times | 801 to 993 ms |

No election happened unasked in that run. The target was 60 MB/s, so replication stays one batch at a time for each follower,
with no pipelining on the wire.

## Compression

The leader compresses each entry once, and disks, followers and replicas all keep those bytes. Batches of the drill's rows,
best of 200 runs:

| Codec | Ratio, 9 kB | Ratio, 895 kB | Compress, 895 kB | Decompress, 895 kB |
| --- | --- | --- | --- | --- |
| lz4 | 1.99 | 2.20 | 523 MB/s | 3,423 MB/s |
| zstd -1 | 2.41 | 2.71 | 334 MB/s | 891 MB/s |
| **zstd 1** | 3.00 | 3.25 | 315 MB/s | 1,271 MB/s |
| zstd 3 | 2.89 | 3.36 | 216 MB/s | 1,281 MB/s |

I expected zstd's fast level to be the compromise. It was barely faster than level 1 and a sixth worse. At 60 MB/s, level 1 takes
a fifth of a core on the leader and a twentieth elsewhere, and sends a third fewer bytes than lz4.

## Traps

- openraft refuses a write when the leader has not heard from a majority for half a second, and accepts the next one when it
  has. With appends pipelined, entry 5 is refused and entry 6 lands. One task now offers each entry only after the last is in
  the log. With that retry taken out, 8 seeds of 200 broke the chain of entries.
- It reports no acknowledgements for a sole voter, so my check for a cut-off leader deposed a cluster of one after 1.5 s.
  All 25 tests on real sockets passed. The simulation's first run failed 21 seeds of 100.
- Outside Raft, a hung disk no longer stops heartbeats, so a leader could hold the whole cluster still. A node that applies
  nothing for 10 s now gives up the lead.
- I took a runtime of its own to be enough to protect heartbeats. But copying and checksumming a 64 MB entry ran on that
  runtime. With six test clusters on two busy cores, 10 runs of 12 failed. With messages over 4 MB encoded and decoded
  on other threads, and written a megabyte at a time, none of 12 did.
