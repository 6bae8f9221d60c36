# What the full fleet showed

Three voters and 17 read replicas on four-core virtual machines, 2.01 million buckets, and 300,000 real connections. The
current figures and the method are in [performance.md](../docs/performance.md). Each line here is one run.

| Run | Tablets go to | Wave p99 | Commit to tablet p99, wave / steady |
| --- | --- | --- | --- |
| 1. First attempt, clocks up to 65 ms apart | all 20 | 319 ms | 664 / 479 ms |
| 2. Cold restart; memtables freed outside the lock | all 20 | 5,243 ms | 4,620 / 3,129 ms |
| 3. Warm, a replica killed at 45 s | all 20 | 524 ms excused | 893 / 220 ms |
| 4. Cold restart, files read ahead at start | all 20 | 5,079 ms | 5,407 / 5,767 ms |
| 5. Warm, then a burst | 17 replicas | 160 ms | 241 ms / see below |
| 6. Cold restart, no reading ahead | 17 replicas | 369 ms | 227 / 276 ms |
| 7. 50,100 tablets, then a burst | 3 replicas | 47 ms | 118 ms / see below |
| 8. Over five minutes | 17 replicas | 129 ms | 197 / 315 ms |
| 9. From 253 one-core machines, of 300 asked for | 17 replicas | 113 ms | 112 / 60 ms |
| 10. The same over 30 s, then a burst | 17 replicas | 2,015 ms | 2,245 ms / see below |

## The slowest 1% of commits was one lock

Run 1 missed 250 ms. A probe with 333 tablets on each of five nodes, the leader included, gave the same p99 of 285 to
293 ms everywhere, so the delay was before the log fanned out.

- **Wrong guess: fsync.** The store writes about 100 MB/s beside the log. Sampling every thread's state for 8 s found no
  disk wait over 40 ms on the leader.
- **Wrong guess: checkpoints starved by unfinished transactions.** Polling the counters showed one every 6 ms, and then a
  single 238 ms hole in which `/metrics` hung too.
- **Clocks.** The probe's median of 73 ms was mostly a 59 ms offset between two machines. Later runs set each machine's
  clock from Postgres's first.
- **The cause.** In the hole, `perf` showed no ingest thread running, and a fjall worker freeing skiplist nodes. fjall drops
  a flushed memtable under the lock that every read takes. We now hold our own reference and drop it on another thread.

Steady p99 then measured 220, 276 and 315 ms. The rest was the tablets' side: their six machines lost packets, and one TCP
retransmission costs 200 ms. The same build and fleet, spread over 253 machines, measured 60 ms.

## The leader must not serve a share of a fleet this large

Run 2 blamed the cold page cache: the leader reads its row index at random. So ba09214 read all data files front to back
at start. Run 4 was no better, and f67c5b1 removed it. The leader was short of CPU. It had 14% idle, of which the virtual
network took 1.3 cores, because Postgres sends each row as its own packet. Ingest fell seconds behind, and the leader
refused 1,219 and 2,160 connections, each of which costs a 5 s retry. With tablets on the replicas only, the same cold
wave took 369 ms.

That is advice in the sizing guide, and not yet a default. A leader that sheds its tablets when it lags would be better.

## The burst is missed

100,000 changes/s for 30 s took 12.8 s to drain in run 7, against 5 s, so the leader ingested about 70,000 a second. Over
half of a voter's CPU is the row index: skiplist searches, filters and fjall's compaction. A hash map in front of fjall
cut a node's CPU per change by 17% on one machine, but raised a 5-million-row transaction's peak to 620 MB, and was not
kept. The next things to try are voters with eight cores, and an index made for the job.

With all 300,000 connected, in run 5, the last tablet was 111 s late. A burst is a million deliveries a second, and the
tablets' six machines dropped packets: most replicas counted 140,000 to 170,000 TCP timeouts since their boot. From 253
machines, in run 10, it was 9.0 s. That run's wave, at twice the rate, had a median of 25 ms and a p99 of 2 s, which was
not looked into.

## Cleaning

A replica wrote 106 to 110 MB/s for about 10 MB/s of changes. The cleaner took the emptiest segment, which is usually a young
one that is still emptying, and mixed its survivors with busy pages. Weighing by age and writing survivors apart gave
86 MB/s. The two samples differ in length (20 s and 120 s), so take the gain as rough.

## The source's disk filled

Writing the night faster than the leader ingested it left 19 GB of WAL behind the slot, and Postgres crashed on a full
disk. Once it had room, the cluster resumed from its own position, and every later run matched Postgres.
