# Where a herd's commits wait, and who waits beside a crowd

## Commits in a herd

In a herd, commits took 4 s at p99 to reach tablets while the log was 1 s late. Nothing measured the steps between. We added three figures: the node's
`update_delay_seconds`, the simulator's own delay, and the commits that came after a tablet's first checkpoint.

These are herds of 9,000 or 12,000 tablets on three one-core voters, on a machine with a load average of 50 to 90.

| Commit to tablet p99, s | The same after the first checkpoint | The simulator's delay, p99 | Longest update on any node |
| --- | --- | --- | --- |
| 1.0 | 1.0 | 0.2 | Under 1.5 |
| 2.3 | 2.2 | 2.7 | Under 1.5 |
| 4.0 | 4.0 | 3.8 | Under 0.5 |
| 5.3 | 5.3 | 4.9 | Under 1 |
| 6.4 | 6.4 | 5.6 | Under 1 |

**Most of it was the simulator's.** Its tasks run first come, first served, so a tablet's live update waits behind the handshakes of the whole herd. A first checkpoint's
age, which was our first guess, adds under 0.25 s. A herd's figures count only beside a small `simulator_delay_p99_ms`.

The nodes had three faults of their own.

| Fault | How we knew | Change |
| --- | --- | --- |
| A handshake was charged only for its first flight | Updates waited 0.8 s beyond their hold, and only while handshakes queued. | It counts four times. Of a herd's updates, 0.2 to 1% took over 1.5 s in two runs of three before, and none in the first four runs after. The machine's load differed, so that is weak evidence. |
| A hold began when the tablet was free, not at the change | From the code | It counts from the change. Not measured alone. |
| A catch-up's later steps queued behind every other download's, and so did an update whose keepalive had gone first | On a fleet, a few tablets got changes 14 s late while openings drained. | Later steps keep their opening's place. **We could not reproduce the 14 s** on one machine with a warm cache, so that cause is a guess. |

## A small tablet beside a crowd

Nine crowds that no test had, each on a two-core node. Fresh tablets with 20 rows connect five times a second, and a bystander follows one row. The figures are the worst
waits in seconds, of one run each. The load average was 65 to 145 before and 40 to 75 after, so only the bold figures mean much.

| Crowd | Connect, before | After | Bystander, before | After |
| --- | --- | --- | --- | --- |
| 15,000 tablets whose own buckets change four times a second | 0.11 | 0.04 | **1.17** | 0.16 |
| 3,000 fresh tablets with 900 buckets each | **8.9** | 0.01 | 0.15 | 0.18 |
| 2,000 with 900 subscriptions each | **7.8** | 0.01 | 0.14 | 0.18 |
| 15,000 fresh ones with 1,000 rows each | **4.9** | 0.02 | **0.88** | 0.17 |
| 15,000 on one bucket that changes 50 times a second | 0.07 | 0.08 | 0.15 | 0.16 |
| 9,000 whose grants change ten times a second | **0.38** | 0.01 | **0.35** | 0.14 |
| 120 that ask for snapshots over and over | 0.02 | 0.03 | 0.16 | 0.17 |
| 600 that ask for write checkpoints over and over | 0.27 | 0.06 | 0.25 | 0.17 |
| 12,000 downloads that stop reading | 0.31 | 0.01 | 0.25 | 0.15 |

- **Own buckets.** Each tablet was woken alone, so all shared the bystander's class. A checkpoint's followers are now also counted by definition, eight as one. Counting
  them in full would have made a crowd of every Fieldline checkpoint. At a load average of 96 that alone gave 0.16. Putting quiet tablets first would not have helped a bystander that changes as often.
- **Fresh tablets** name no bucket, so a dispatcher looked as small as anybody. Subscriptions now count as buckets do. The newest fresh tablets get an eighth of their class's
  time, which costs the oldest at most 14%, where a half would double their wait. At a load average over 100, those two took 8.9 s to 0.28, and 7.8 to 0.02. They did nothing for a tablet that came amid the 15,000.
  So those that ask for other streams than the majority get a class of their own, which took that from 8.8 s to 0.39.
- **Results piled up.** A step's result waits in the runtime's own queue, which is first come, first served, and the catch-up threads made them faster than it wrote them. Lowering
  those threads' priority to 15 took the bystander from 0.3 and 0.6 s to 0.12 and 0.14, which proved it, but cost up to half of the updates. They now pause while 32 results each are uncollected.
- **Not built:** giving up an opening once it proves large, and queueing it again. It alone would help a small tablet that comes *amid* a crowd with the same streams. But finding the
  buckets is much of the cost.

## Two misses that were not the node's

**A third of the nodes lost: the last tablet was back in 14 s.** The benchmark's balancer probes every 2.5 to 7.5 s. So one time in eight it had not noticed after the
5 s retry wait, and then 5 of 16 picks were dead: 3.9%, against the 4% that were seen to take over 10 s. HAProxy 2.6, with the manual's settings, tries another server within 10 ms
of a refused connection, and the benchmark's probing balancer now does too. **That gain is the benchmark's, not the product's.** A machine that vanishes refuses nothing, and
still costs a connect timeout.

**The bystander behind `bulk-update`** waited 206, 222 and 272 ms on a busy machine, against 250. Postgres alone took 145 to 363 ms there to decode that commit of 100,000 rows through `pgoutput`, and sends nothing
later until it has. Only decoding a transaction before its commit (protocol version 2) could beat that. It was not built.

## A snapshot's hold on compaction

Since snapshots came in parts, a request kept its checkpoint through its wait for a builder, up to 45 s, and through the whole write. Taking the builder first, as 5e751ae did, would make
requests for a cached part wait too. So it lets go while it waits, and again once it has read. If compaction has passed it by its turn, it keeps the builder and starts from the newest
checkpoint. Giving the builder back could have starved it on a bucket that is compacted all the time.
