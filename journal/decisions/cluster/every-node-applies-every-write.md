# Every node applies every write

It makes a tablet's 40 buckets 40 local reads, and lets any node serve any tablet. The price is that adding nodes does
not spread the writes. We built the alternative, read replicas that keep only their tablets' buckets, and **kept full
replicas**. Behind a plain load balancer a partial replica halves the store, but the wave costs a fifth more CPU in all,
and is no faster.

Commit `4466e47` has the partial replica, and the next commit removes it. It was measured on top of `90f5bf8`.

## The problem

A four-core read replica with no tablets, at 25,000 changes/s on the full Fieldline data, before the store had lanes:

| What | Figure |
| --- | --- |
| CPU | 0.76 to 0.93 cores: 19% to 23% of the node |
| Of which | about 0.4 compaction, 0.2 receiving and applying, and 0.1 to 0.25 flushing |
| CPU of a replica in the wave, for comparison | 1.46 cores in all |
| Disk writes | 86 MB/s. Serving writes nothing. |
| Disk space | 7.0 GB of store and 0.5 GB of log |

That is under a quarter of the node's CPU, but over half of the CPU that the node uses, and all of its disk writes.
A work order has 6 readers. Spread at random over 17 replicas, a given replica has one of them with probability
1 - (16/17)^6 = 30%. So on paper a replica could skip 70% of the store's work.

## What was built

`serve --partial-of PEER` follows the whole log, and passes over the ops of any bucket that it does not hold.

- **Fetching.** A connection asks a full peer twice: once for its lookups, and once for all the buckets that they grant
  and the replica lacks. The peer sends heads and pages as they are stored, and its position in the log.
- **Joining.** If the peer was ahead, the replica waits until it has passed those buckets' last ops. If the peer was
  behind, it replays what they missed from the last 32 MB of the log, which it keeps in memory.
- **Checks.** A random test compares fetched buckets with a store that applied every op, with the peer ahead, behind,
  compacted and in the middle of a transaction. It fails without the replay. In each run below, tablets verified about
  280,000 checkpoints, and 90,000 rows or more were compared with Postgres. No answer was wrong.

| Left out | Which way that biases the result |
| --- | --- |
| Eviction | For it in CPU, as evicting is work. Against it in the "random node" column's disk and memory, which hold two days' tablets. Perfect eviction would give the "same node" figures. |
| Keeping buckets across a restart, though it does write and sync them | Neither. Only the last column follows a restart. |
| Not writing the log to disk | Against it: 0.55 GB, and part of its disk writes. |
| Fetching a bucket of over 64 MB, a second peer to fall back on, and a peer whose history was rolled back | For it, in simplicity. |
| `verify`, `explain`, and giving a new node its copy | For it, in simplicity. |

## The comparison

One voter, one full replica and one partial replica shared six cores with Postgres and the tablets. The database had
60,000 tablets, a fifth of Fieldline, and a night of 17 million changes. The replica under test served a random
seventeenth, about 3,550 tablets. They returned over 12 s while 25,000 changes/s landed, so it saw the arrivals, writes
and deliveries a second that a replica of the full fleet sees. The peer was the full replica, with no tablets of its own.

```sh
bucketsync-fleet write --timed 25000:55 &    # 12 s before the wave
bucketsync-fleet wave --shard 0/17@2 --state tablets.bin --seconds 12 --hold 31 --url REPLICA
```

Before each run the replica was restarted and, except in the last column, synced the tablets of `0/17@1`. For "same node"
those are the ones that return. Each figure is the median of three alternating runs, with their range.

| | Full | Partial, same node | Partial, random node | Partial, empty |
| --- | --- | --- | --- | --- |
| Wave p50, ms | 14 (9–24) | 21 (8–21) | 31 (27–33) | 21 (20–36) |
| **Wave p99, ms** | **47** (36–111) | **92** (37–96) | **192** (106–193) | **95** (89–125) |
| Commit to tablet p99 in the wave, ms | 48 (34–112) | 77 (34–109) | 87 (65–103) | 64 (56–69) |
| The replica's CPU in the wave, s | 12.0 (11.5–12.4) | 10.2 (9.9–10.4) | 11.9 (11.2–11.9) | 11.7 (11.2–11.7) |
| The peer's CPU in the wave, s | | 4.4 (4.3–5.0) | 6.6 (6.1–6.6) | 6.9 (6.9–7.3) |
| Of which above its rate after the wave, s | | 0.2 (-0.3–0.6) | 2.4 (1.9–2.4) | 2.4 (2.0–3.3) |
| Disk writes in the wave, MB | 420 (350–428) | 165 (150–191) | 361 (313–377) | 382 (375–392) |
| CPU with all connected, cores | 0.59 (0.55–0.63) | 0.48 (0.47–0.50) | 0.51 (0.49–0.52) | 0.49 (0.44–0.50) |
| Disk writes with all connected, MB/s | 29 (25–33) | 13 (12–14) | 20 (19–22) | 12 (12–14) |
| Buckets and lookups held | 582,000 | 138,000 | 237,000 | 139,000 |
| Store, MB, beside 550 MB of log | 1,279 (1,230–1,296) | 383 (364–393) | 614 (613–616) | 370 (367–371) |
| Memory, MB | 458 (451–472) | 332 (311–361) | 398 (398–407) | 346 (345–359) |

**The waits are noisy.** Other work ran on the machine, at a load average of 50 to 186. The first two columns cannot be
told apart, and an empty replica has no reason to beat one that is partly filled. An earlier series, on top of `79a384c`
and at 5,000 changes/s, left the six cores more room, and its gap was much smaller:

| Range of three runs | Full | Partial, same node | Partial, random node |
| --- | --- | --- | --- |
| Wave p99, ms | 32–39 | 30–42 | 40–45 |
| The replica's CPU in the wave, s | 9.4–10.0 | 7.7–8.7 | 9.5–10.6 |
| The peer's CPU in the wave, s | | 2.9–3.3 | 5.0–5.8 |

The setup favours the partial replica in three ways: its peer is idle and serves no other replica, the network is
loopback, and its store is only a minute old. It favours the full replica in one: at a fifth of the size its whole
store fits the page cache, and a write costs it less than at full size.

## What went wrong, and the wrong guesses

- **The first version collapsed at 25,000 changes/s.** It kept 8 MB of log, decoded every missed op under the store's
  lock, and let any number of fetches run. A late answer then costs more to join, which makes the next one later. On a
  machine at a load average of 200 to 300, two waves had a p99 of 43 and 48 s, and 23,301 fetches arrived too late to
  join. Keeping 32 MB with each op's name hash, and fetching 32 at a time, ended that: none failed in nine runs. We did not
  try those changes one by one. A full replica has no such loop to fall into.
- **Skipping three quarters of the buckets saves a third of the CPU for writes, not 70%.** With no tablets, the full
  replica took 0.31 to 0.38 cores and the partial one 0.20 to 0.24. It still receives, writes and decodes the whole log.
- **We expected fetching to ruin the wave. It does not.** Every p99 in the tables is far below the target of 1 s.
- **Making the store cheaper gained as much.** In the same setup, the store before lanes wrote 63 and 67 MB/s and took
  0.71 cores with all connected, in two runs. The commits between the two bases, lanes above all, took that to 29 MB/s and
  0.59 cores, on every node and with no routing.

## The decision

| | Full replicas | Partial replicas |
| --- | --- | --- |
| The wave | Faster than a random partial replica: by 3 ms at p99 in one series, and 145 ms in the noisy one | Two more round trips, to a node that all replicas share |
| CPU | | 15% to 20% less on the same node. On a random one, 19% more in the wave, counting the peer. |
| Disk | | Half to a third of the space, and two thirds to under half of the writes |
| Adding replicas | Adds capacity | Adds none for fetches. At 0.67 ms a tablet, Fieldline's wave would take 3.4 cores of the voters. |
| Code | | About 450 more lines before any of what was left out, in the store, the session and the peer protocol |

The gains need each tablet to return to the node that it left, which the stock SDKs cannot ask for and a plain load
balancer does not do. What they save is disk, which a replica is not short of. We would look again if the store outgrew a
node's disk, and then together with routing by crew.

## At three times the rated load

A node cannot shed writes, so we checked that its memory stays bounded when it is given too much. A four-core node is
rated for 17,000 tablets and 25,000 changes/s. Here a node had one core, so three times its share is 12,858 tablets and
18,750 changes/s. The tablets were fresh and arrived over 60 s, on the database above. Each row is one run of `4a41d52`.

| Node | Load | Its core, all connected | Memory at the start, MB | From 60 s on | Peak | Wave p99 | Commit to tablet p99, all connected |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | Rated, for 90 s | 16% to 28% | 218 | 326 to 333 | 334 | 0.15 s | 0.25 s |
| Replica | Three times, for 210 s | 62% to 75% | 232 | 515 to 538 | 551 | 0.91 s | 1.7 s |
| Only voter, so it ingests too | Three times, for 210 s | 92% to 97% | 239 | 597 to 619 | 651 | 3.9 s | 2.3 s |

Memory grew with the tablets and then stayed level, and the waits grew instead. No tablet was refused, and no answer was
wrong. Both nodes kept within 1.2 s of the source, so this does not show one that falls behind for good.

## At 3 million tablets and 1 TB of live rows

| Part | Grows to | Breaks? |
| --- | --- | --- |
| Connections | 170 replicas, in a tree four deep | No. Each level adds a few milliseconds. |
| Read barriers | At most 500 rounds a second from each replica: 85,000 at the leader | Yes, in a wave. They would have to be relayed through the tree. |
| Ingest, if writes grow tenfold too | 250,000 changes/s | **First.** One slot gives 90,000 to 220,000, and a four-core leader takes 190,000. |
| Row index | 3 billion rows, 170 GB at 55 bytes each | Yes. Each change becomes a random disk read on the leader. |
| Heads in memory | 20 million buckets at 330 bytes, and 8 million page references: 7 GB | No, but a restart takes about 15 s. |
| Store | 1.9 TB a node, past its page cache | A catch-up is about 100 disk reads. Filling a new node takes two hours at 250 MB/s, and starts again if cut. |
| The daily sweep | Rewrites most of the store | It takes hours of the one compaction thread. |

If only the fleet and the data grow, the row index goes first. Partial replicas fix none of the first three.
