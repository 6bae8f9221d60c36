# The wave, beside 0.4.1

## The problem

Nothing in 0.5.0 was to be worse than in 0.4.1 (722acd5b). Three things seemed to be: the CPU for a change, commits while Postgres is short of CPU, and the bytes of rows that are nearly all NULL.
Several kinds of load had never been timed, and [the fleet](where-the-time-goes.md) had left two questions. This entry has the answers, and ends with each missed target and what stops it.

## How it was measured

Runs that took turns differed by up to a half, because the machine's host was sometimes busy. So four runs of `bucketsync-fleet share --voters 1` went on **at the same time**, each on eight cores of
a 32-core AMD EPYC that ran nothing else, and the builds changed places between rounds. No run found a wrong row. The machines have no counter of instructions.

## What a change costs

These are medians and ranges of twelve runs of 6 s, with 2,400 tablets and 25,000 changes a second. The leader has two cores. *Steady* threads are all but those that flush and merge, whose work comes in lumps.

| | 0.4.1 | Reads 24 ms apart | The same with [the walsender's rule](#the-walsender) | Reads 32 ms apart, with that rule |
| --- | --- | --- | --- | --- |
| The leader's µs for a change | 12.7 (11.9 to 14.0) | 14.5 (12.1 to 15.7) | 14.3 (12.9 to 15.4) | 14.8 (12.9 to 15.9) |
| Its steady threads, millicores | 272 | 300 | 300 | 308 |
| The replica's µs for a change | 4.0 (2.8 to 5.3) | 4.0 (3.3 to 6.1) | 3.7 (3.4 to 5.3) | 3.9 (3.4 to 5.1) |
| Its steady threads, millicores | 43 | 48 | 49 | 51 |
| Postgres's walsender, millicores, in six of the runs | 248 to 275 | 416 to 474 | 402 to 469 | 242 to 295 |
| Commit to tablet p99 in the wave, ms | 90 to 106 | 39 to 58 | 39 to 63 | 62 to 69 |

**A replica is level with 0.4.1.** Its earlier 32% was within the spread that flushes and merges cause. Its steady threads take 0.2 µs more for a change.

**The leader takes 13% more, where 5% was allowed.** That is 0.04 cores. We did not remove it.

| Suspect | Finding |
| --- | --- |
| A set of postponed tables that the pipeline clones at every turn | It is empty, so nothing is allocated. |
| New code on a change's way | Two profiles of 20 s, on a machine so busy that both builds probably read every 40 ms, had 29,700 samples for 0.4.1 and 29,000 for this build. No function had over 3.1%. Two other pairs there gave 18% more and 12% less. |
| Postgres's small packets | Reads 32 ms apart fill them again, and the leader gained nothing. We had expected half of the gap. |
| More entries | This is what is left, and it was not timed by itself. Fifteen more a second, at the 2 ms that [each was found to cost](../decisions/load/one-wait-for-a-commit.md#where-the-time-went), are 1.2 µs a change. |
| Copies on the ordered thread | They are 3% of the leader, from over eight places. The largest, into the entry, is 0.7%. |

So the CPU probably buys the shorter wait: a p99 of 50 ms needs about 40 entries a second. A leader that has under 35% of its cores to spare goes back towards 0.4.1's pace by itself.
Reads 32 ms apart lost, since they cost 20 ms at p99 and saved the leader nothing.

## The walsender

**With reads 24 ms apart, the walsender takes 0.44 cores where it took 0.27.** Each row then leaves it as a packet of its own. So a walsender that can get something between those two keeps up with 0.4.1, and falls ever
further behind with the shorter pace. The leader's own pressure does not show that. This concerns only a leader with one or two cores, since a larger one never got full packets.

A two-core leader now takes 0.4.1's pace of 40 ms when every change of a tenth of a second was sent at least 40 ms after its commit, and keeps that pace for 5 s.

| Option | Against |
| --- | --- |
| Going by the latest change's lag alone | One slow moment would lengthen the wait. It would also end as soon as full packets had let Postgres catch up, and the buffer takes a quarter of a second to shrink again. |
| Always 32 or 40 ms | A commit's p99 is then over 60 ms. |

The table above shows that the rule costs nothing while Postgres keeps up. **Its gain is shown only by a unit test.** Two attempts to starve the walsender proved nothing:

- With three and five busy loops on its core it still got up to half of it, and no build was late. Linux probably scheduled all of the loops as one group.
- At a load average of 150, with both builds running at once, the wave's commit p99 was 2.1 s for 0.4.1 and 2.5 s without the rule, and 2.7 and 1.3 s with all connected. The leaders were short of CPU too, and both had the long pace.

## Rows that are nearly all NULL

The corpus that had taken 9% more bytes with AVX2 was not kept. We made 116 texts of 120 kB in its place: BSON and NDJSON, 12 to 150 columns, three styles of names, and 0 to 100% NULL.

| Against the portable encoder, which is 0.4.1's | Most bytes | Fewest bytes | With 98% NULL | µs for 60 columns of BSON, 98% NULL |
| --- | --- | --- | --- | --- |
| AVX2 | +0.1% | -60% | -2 to -60% | 82, against 47 |
| AVX-512 | +5.5%, for 150 columns that are all NULL | -59% | +0.6 to -59% | 64 |

So we could not reproduce the 9%. The time is worse: up to three times the portable encoder's at 98% NULL, and four times for rows with no value at all. Such text then costs about what any other does.
We had meant to give it to the portable encoder. That would have sent up to 2.5 times the bytes, so the encoders stay as they are.

## Other encodings, keys and sizes

6,000 cold tablets returned within 5 s under 10,000 changes a second, and then reconnected. Each pair ran at the same time. These are the replica's µs for a tablet.

| | Cold, 0.4.1 | Cold, now | 5 s behind, 0.4.1 | 5 s behind, now |
| --- | --- | --- | --- | --- |
| zstd | 1,584; 1,558; 1,635; 1,340 | 1,614; 1,435; 1,405; 1,434 | 616; 638; 687; 645 | 568; 624; 639; 604 |
| RSA-2048 certificate and tokens (`--rsa`) | 2,231; 2,201; 1,897; 2,011 | 2,214; 1,947; 1,737; 1,728 | 1,376; 1,241; 1,256; 1,239 | 1,359; 1,299; 1,201; 1,252 |
| WebSocket, uncompressed | 1,695; 1,630; 1,476; 1,531 | 1,512; 1,640; 1,442; 1,522 | 635; 652; 673; 647 | 622; 657; 666; 646 |

**None is worse by its mean,** though single pairs are, by up to 7%. RSA doubles what a reconnect costs.

Before that the builds took turns, with 9,000 tablets under 25,000 changes a second. The host held back the machine's cores during the second pair, and somewhat during the third run of this build.

| Cold tablets a second | 0.4.1 | Now |
| --- | --- | --- |
| zstd | 1,092; 1,277; 1,198 | 1,366; 900; 1,088 |
| RSA | 768; 850; 819 | 1,079; 701; 814 |
| WebSocket | 1,066; 1,242; 1,124 | 1,380; 844; 1,007 |
| gzip on two cores, which were offered only 1,800 | 1,494; 1,247; 1,536 | 1,754; 1,424; 1,777 |
| gzip on eight cores | 4,966; 2,924; 4,216 | 4,921; 4,513; 4,791 |
| Eight over two | 3.3; 2.3; 2.7 | 2.8; 3.2; 2.7 |

## The fleet's two questions

**Would more referrals use the idle cores of quick nodes?** The controller's simulation played 300,000 tablets within 30 s on twenty unequal nodes, at a speed that gives the fleet's p99.

| Policy | The wave's p99, s | Referrals a tablet | The p99 if the balancer probes |
| --- | --- | --- | --- |
| A ration of 0.04, as it is | 17.1 | 0.11 | 6.7 |
| A ration of 0.1 | 14.7 | 0.14 | 6.8 |
| A ration of 0.2 | 14.5 | 0.18 | 6.8 |
| No ration | 14.0 | 0.28 | 6.8 |

The ration is not what leaves them idle. A referred tablet goes to a node at random, most of which are late too, and it has cost the slow node a third of what serving it would.
With no ration the p99 falls by under a fifth, for 2.5 times as many requests to the app's backend. A balancer that probes `/probes/room` gains three times that, so the ration stays.

**Why did a tablet wait 126 ms for the response's headers?** This is from reading the code, and was not measured. Those nodes counted as busy, and a busy node waits on purpose, to share packets:

| Wait | On average, ms |
| --- | --- |
| Its half of the handshake is written with others' | Up to 25 |
| The read barrier joins the next confirmation, which a busy node starts every 30 ms. That repeats at the replica's feeder, at a voter and at the leader. | 15 at each of three or four nodes |
| The node applies the log up to the read point, which reaches it in batches | About 20 |
| Six or seven round trips | About 14 |

That makes 90 to 120 ms. The barrier cannot begin during the handshake, since a proxy may send a request long after it connected. Shorter gaps would cost packets on nodes that are short of CPU, to shorten a wait that no target counts.

## Each missed target

| Target | Now | What was tried | What stops it |
| --- | --- | --- | --- |
| Twice 0.4.1's cold tablets | 1.07 to 1.17 times | [Finding a bucket once, the block cache and AVX2](../decisions/serving/a-tablets-reads-and-avx2.md), and [AVX-512](../decisions/serving/deflate-with-vectors.md). Stored deflate bits were only estimated. | Twice leaves 700 µs. The floors are 460, and the writes and live updates about 240. |
| A reconnect in 350 µs | About 560 | The same | Its floor is 264 µs, of which the handshake and the token are 70%. In a new profile, no function of ours had over 1.6%. |
| A live update in 20 µs | 28 to 31 | [Laps, passages and fewer reads](../decisions/load/what-a-live-update-still-costs.md) | Sealing and writing alone take 8 to 11 µs. The rest is about fifteen cache misses, and no function has 2% of it. |
| Eight cores at 3.3 times two | 2.7 to 3.2 | [Eight threads in a small program](../decisions/serving/a-tablets-reads-and-avx2.md#what-failed-or-was-not-built) | A tablet took 1,365 µs on eight cores and 1,095 on two, which allows 3.2. We know the cause of only a sixth of that, so this is no floor. |
| Commits in 0.5 s in a herd | 0.25 s, but 1.5 on the fleet | [A hold of 200 ms everywhere](../decisions/load/one-wait-for-a-commit.md#the-design) | There, live updates are a third of a node's work, and the short hold lengthened the simulated wave. |
| The fleet's p99 of 2 s | 18 to 21 s | More referrals, above, and a probing balancer, which gave 11 s | It needs 10,000 tablets a second, and the nodes finish 7,200. The process has half of each machine, and would have to run at its floor. |
| A zone's tablets back in 9 s | 28 s | [A balancer that cuts silent streams](../decisions/operating/cutting-a-silent-nodes-streams.md) | Each reconnect would have 470 µs of a machine, and its floor there is 440 before the network. |

**Fewer bytes.** On the fleet a byte costs 8 ns to send. The thorough deflate spends 29 µs on a row to save 14 bytes, so it would pay for a shared line only after 260 tablets. A region has 150 on a node, and its line changes every
few seconds. zstd sent 10% fewer bytes than gzip, which is 40 µs there, and took about 300 µs more. So neither is used for that.
