# The wave on two cores

## The problem

Twenty two-core nodes no longer collapsed, but they finished fewer tablets than the wave brings, so its p99 was tens of seconds against a
target of two. This entry follows the whole fleet through the work on that. Other entries have each change's gain by itself.

The machines were a new set, and slower than the last: the same build had a p99 of 47 s here, and 24 s there. A loop in Python took 0.63 to
1.76 s on them. The host took about 0.3 of each busy node's two cores.

## Where a node's time went

In the first wave a replica's machine spent 26% on connections, 25% on catching up, 25% on the tunnel, and 16% on the log and the store. That is
10 ms of machine for each tablet, where the wave allows 6.5. No symbol had over 2.3%.

## A wrong guess: a packet costs 100 µs

We had taken that as fixed, and concluded that only fewer packets could help. Live updates are two thirds of the packets, and were already held
for a second. So we meant to measure the floor, write down that these machines cannot meet the target, and stop.

A C program wrote 600 bytes to random ones of 15,000 sockets, and read the whole machine's CPU from `/proc/stat`. With one peer and a burst
every 10 ms, a write cost 25 µs, with its acknowledgement. That was too good, since one peer shares one tunnel. With 40 peers, at 5,000 writes
a second, on five machines:

| Writes | µs each, without the program's own work |
| --- | --- |
| A few every millisecond | 136 |
| Back to back, every 20 ms | 62 |
| Back to back, every 200 ms | 35 |
| Every 20 ms, with 40 µs of work between writes | 100 |
| Every 200 ms, with the same work between | 86 |

Niceness changed nothing. So a packet is dear only when it wakes the network stack alone. Holding updates did not help with that, because each was
still built and then written in turn. [Sealing them all first, and then writing them back to back](a-tablet-in-a-wave.md) came of this.

A network card has a cheaper wake than this tunnel, so the gain on other machines may be smaller. We could not measure that.

## The runs

All are cold, over 60 s, on the same 20 machines, with no probe. Each line is one run, and holds everything that landed since the line before. The
saved tablets were one night behind in the first run, and about 1.6 in the last.

| Build | What was new | Finished a second | p50; p99, s | Commit to tablet p99, s | Referrals a tablet | Replica's MB |
| --- | --- | --- | --- | --- | --- | --- |
| 0265f0c | | 3,333 | 5.6; 47 | 4.4 | 0.16 | 620–680 |
| 8e07063 | Full packets from Postgres, feeds in batches, a packet fewer in a handshake, rationed referrals | 3,708 | 1.4; 26 | 1.5 | 0.13 | 570–630 |
| The same, probing `/probes/room` | | 4,027 | 1.4; 21 | 1.6 | 0.05 | 640–740 |
| 430d94c | Cheaper compression of updates, enrolment in rounds, waiting handshakes count as a queue | 4,058 | 1.5; 22 | 1.5 | 0.13 | 560–620 |
| 26db54b | Writes back to back, and a smaller memtable | 4,489 | 1.0; 13.7 | 1.75 | 0.16 | 440–520 |
| 288a2b4 | Handshakes in the batch too, and a longer hold | 4,570 | 0.57; 9.9 | 1.6 | 0.15 | 410–510 over the three |
| | | 4,603 | 0.89; 8.5 | 1.6 | 0.16 | |
| | | 4,564 | 0.82; 10.2 | 1.6 | 0.15 | |

The first run also showed the leader receiving 27,000 packets a second from Postgres, [which became 5,800](../ingest/full-packets-at-the-rated-load.md). The third
showed memory growing from one wave to the next. With that fixed, three waves in a row peaked alike.

**The target is still missed, by about a tenth of the machines' CPU.** A replica's process gets 0.95 cores. The tunnel and the rest of the kernel take 0.6, and
the host 0.25. To test that account, we kept each replica's process to two cores of a four-core machine (fe1fb7c). The p99 was then 2.4 s, and
no replica had a late update. The voters were still on two cores, and the two followers were the only late nodes.

## Other runs

| Run | Build | Result |
| --- | --- | --- |
| 17 four-core replicas, cold | 3fe6658, with voters at 26db54b | p99 385 ms |
| The same, with the leader killed | The same | Wave p99 436 ms, but **commits took 8.2 s at p99.** The new leader's row index had left the page cache. [Every voter now keeps it](../ingest/the-row-index-in-memory.md). |
| 20 two-core nodes, with the leader killed | 288a2b4 | Commits took 1.8 s at p99, against 1.6 with no fault. The run on four cores was not repeated. |
| The herd, the 30 s wave with its burst, and six replicas killed | fe1fb7c | In [the figures](../../measurements/figures-of-earlier-releases.md#a-fleet-on-020) |
| Sustained ingest and the first copy | 430d94c | 78,300 changes/s, and 147 s. The first copy took 199 s at 0265f0c, on other machines and with 17 replicas where this had one. |
| 900,000 tablets on 60 nodes | 2e6716e | p99 14.7 s. It was those 600,000 spare tablets' first wave, and 40 of the machines were new. |
| Tokens list the buckets, on one replica | 2e6716e, with voters at 430d94c | p99 383 ms |
| A replica in 944 MB, and the sweep | 288a2b4 | In [the figures](../../measurements/figures-of-earlier-releases.md#past-capacity-before-04) |

- **The herd's commits.** They took 4 s at p99 before, and we could not find why. With four cores for each simulator they take 1.6 s, and the simulators are 22 ms
  late. That fits [the simulators having been the cause](where-a-herds-commits-wait.md), though the nodes changed too.
- **The six killed replicas.** The last tablet that had been connected was back in 10.1 s, where it had been 14. That gain is the benchmark's: its balancer now tries another node at once,
  as HAProxy does. The slowest tablet that was still arriving took 45 s, which is the client's limit on silence and its retry wait. We did not trace it.
- **Three times the fleet** is within a quarter of the 13.7 s that 20 nodes had then shown, but not of the 8.5 to 10.2 s that they showed next. Both are past capacity, where a
  few per cent of CPU move the p99 by seconds.

## A slow machine in the lead

Killing the leader passed the lead to the machine that had finished the fewest tablets in most waves, and the sweep then ran with it. A second cluster's test was using the same Postgres.
We ran the sweep again with another leader, which is the one in Performance.

| Arrivals a second | Finished a second | Wave p99, s | Commit to tablet p99, s | Referrals; failed connections, a tablet |
| --- | --- | --- | --- | --- |
| 2,500 | 2,489 | 0.68 | 2.2 | 0.05; 0 |
| 10,000 | 6,235 | 23 | 4.1 | 0.06; 0.02 |
| 25,000 | 6,261 | 48 | 6.9 | 0.04; 0.04 |
| 50,000 | 7,518 | 49 | 3.1 | 0.04; 0.04 |

Nothing collapsed. The failed connections number about the leader's share, so we take them for the handshakes that a late leader drops. A slow leader makes every tablet's commits late. **A leader that stays late does not hand over to a quicker voter.** That is not built.

## The checker, on separate machines

Four two-core nodes with capped disks (288a2b4) took a herd of 48,000 fresh tablets in 3 s, which then came and went under 5,000 changes a second. They had three
power losses (one node, two voters at once, and all four), a kill, a pause, two partitions and a cut from Postgres. The checker judged 15,143 checkpoints, 4.7 million rows
and 1,717 cut downloads, and found no broken promise. Every tablet of the herd finished, and 492,000 of their rows matched Postgres.

## Left

- A tenth more CPU. The largest parts are catching up (30% of a replica's machine) and connections (25%).
- Referrals in the 60 s wave, where some nodes do have room. A balancer that probes needs a third as many.
- A hand-over from a slow leader.
