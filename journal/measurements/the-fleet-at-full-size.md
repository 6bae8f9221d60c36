# What the full fleet showed

Three voters and 17 read replicas on four-core virtual machines, 2.01 million buckets, and 300,000 real connections. The
current figures and the method are in [another entry](figures-of-earlier-releases.md). Each line here is one run.
The first ten runs were on the first design. [The last five](#again-from-900-machines) came after the changes that they led to.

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

## Again, from 900 machines

These ran on 1e996a6, after [a new row index](../decisions/ingest/an-index-made-for-the-job.md), [full packets from Postgres](../decisions/postgres/reading-the-slot.md),
[compaction in lanes](../decisions/store/lanes-and-passes.md) and [priorities and referrals](../decisions/load/when-a-node-is-late.md). All 20 nodes took tablets.

| Run | Wave p99 | Commit to tablet p99, wave / steady | Referrals | Refusals |
| --- | --- | --- | --- | --- |
| 11. Warm | 311 ms | 177 / 193 ms | 533 | 0 |
| 12. Over 30 s, then a burst | 717 ms | 655 ms / see below | 1,848 | 0 |
| 13. Cold restart | 627 ms | 602 / 185 ms | 1,142 | 0 |
| 14. A replica killed at 45 s | 317 ms excused | 233 / 155 ms | 890 | 0 |
| 15. Over 30 s, then four bursts | 745 ms | 471 ms / see below | 6,204 | 0 |

The cold wave with a serving leader went from 5.2 s to 0.63, and the 30 s wave from 2.0 s to 0.7. A replica's disk writes went
from 86 to 27 MB/s. The warm wave is no faster than run 1, and slower than run 9, in which the voters took no tablets and there
were 253 machines. Its median is 34 ms against 23. We did not separate the two causes.

Three days of history went in at 200,000 changes/s, and the night at 155,000 with 17 replicas following. The store held level at
5.8 to 6.8 GB for 220 million changes, and then rose to 9.9: markers are kept for an hour, which at that rate is 30 times the rows.

### The burst, still missed

With ingest at 190,000 changes/s on an idle cluster, we expected the burst to be met. In run 12 the nodes were 12 s behind
25 s into it. That run had not caught up 29 s after the burst, when the next run's restart was due, so its rows were not
judged. Run 15 gave up the five-minute wave to look for the cause, with limits that could be changed while it ran.

| Burst | Entries and bytes in flight | Receive buffer | Changes/s | What ingest waited for |
| --- | --- | --- | --- | --- |
| 1 | 16, 8 MB | 208 kB | about 60,000 | Postgres was held by our window, at a round trip of 10 to 15 ms, and ingest by its 16 entries for a quarter of the time |
| 2 | 128, 32 MB | 208 kB | 65,000 | All 32 MB was in flight |
| 3 | 128, 32 MB | 2 MB | 70,000 | The same |
| 4 | The same | The same | | The last tablet caught up 31 s after it |

Both guesses, the window and the entries in flight, were limits, and lifting them gained little, so neither was changed. What
remained was the commit itself. Links between nodes had round trips of 17 to 120 ms, against 1 ms idle, with hundreds of
retransmissions, and one had 1.7 MB unsent behind a congestion window of 13 packets. The log shares each node's tunnel with its
tablets' updates, and thread priorities do not reach that queue. In the course of these bursts, 15,089 connections failed and 6,972 were
refused, which is about one node's tablets. All rows matched Postgres afterwards.

The pacer holds updates to a fixed budget of writes a second. The next thing to try is a longer gap while the node's log is
late, since a tablet gains nothing from three updates a second that are each ten seconds old. It was not built, as it could not be
measured at this size. The burst with no tablets on the voters was not run again either.
