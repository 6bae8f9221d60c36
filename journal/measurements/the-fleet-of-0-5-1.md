# The fleet of 0.5.1

## The questions

One machine cannot show the network's cost, the spread between slow and quick machines, or what many balancers do with that spread. [The fleet of 0.5.0](the-fleet-of-0-5-0.md) missed its targets in two cases.

1. When 300,000 tablets return to twenty two-core nodes within 30 s, what is the p99 behind a balancer that probes for room, and behind one that picks at random? How many tablets finish a second when they come within 20 s?
2. When the leader's zone of 27 such nodes is cut off at the peak, how soon are its tablets back through HAProxy, counting every balancer, and where does that time go?

This time 0.5.0 and the new build take turns on the same machines.

## The runs that chose the design

An earlier fleet of the same shape tried the changes, once each. Its raw results were lost, and **only these summaries survive.** No row was wrong.

| | The build | Lost zone: back, p50; p99, s | The others' p99, s | Commit p99, s | Within 30 s, probing: p99, s | Commit p99, s | Finished a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | The bug fixes, with 0.5.0's balancer. It was the first wave after a cold start. | 20; 66 | 19.7 | 3.3 | | | |
| B | Reconnects first, the new balancer, and no limit from the link's delay. Live updates are held as in 0.5.0. | 13.8; 21.0 | 12.4 | 1.8 | 4.49 | 1.39 | 9,294 |
| C | B, with a hold of up to 5 s, and waiting tablets are not moved | 12.1; 17.8 | 8.3 | 4.7 | 3.6 | 3.72 | 9,368 |
| E | A hold of 250 ms | | | | 5.14 | 0.66 | 8,949 |
| F | B, with a hold of 1.5 s, and waiting tablets are not moved | 12.9; 19.3 | 9.1 | 1.9 | 2.85 | 1.74 | 9,437 |

- Checks over TLS cost a balancer 0.7 of its two cores, and a node over 0.11.
- With no live updates, a node still finished only about 480 cold tablets a second. Each took six reads, which is near the disk's cap. First touches of pages were about 12% of the time, the tunnel took 0.6 cores, and the host 0.25.
- Quick nodes reached their limit of 18,500 streams, so the slowest node set the tail.
- A tablet's first connection makes a round trip to Postgres, to enrol, which spoils a first wave. Simulators on two cores were late in the wave of 30 s, which spoiled two runs.

## How the comparison was run

The builds were 2c2c0f79, which is 0.5.0, and fd008bd3, which is close to F, but still moves waiting tablets. The load and the caps were [as before](where-the-time-goes.md#the-machines), on other machines.
The tablets ran on 24 four-core machines, and no stock SDK took part. Postgres 15 had eight cores.

0.5.0 prepared the night and took one wave, to enrol the tablets. Each build then got its own copy of the nodes' data and of Postgres. Before each run, every node was killed and started on the other build, and took 8 s of writes.
So the nodes' own caches were cold too. Each run leaves the tablets about 2% of a night further behind, in both copies alike.

Each run compared about 2.98 million rows with Postgres, and **none differed.** Three runs of 0.5.0 compared 2.86 million, because one simulator gave up. The simulators were at most 0.05 s late at p99, and the worst one 0.4 s.
It all took 324 core-hours.

**These machines were slower than [the last fleet's](the-fleet-of-0-5-0.md#twenty-nodes).** 0.5.0 finished 8,100 tablets a second here, and 9,300 there. One node lost a whole core to its host throughout.
So compare the two builds with each other, and not with that page.

## A zone is cut off at the peak

27 nodes took the wave of 60 s, and after 45 s the leader's zone lost all of its packets, until the run ended or for 75 s. Heartbeats put the cut within 0.25 s of that time.
Each of 24 two-core machines ran two HAProxies in `mode tcp`, with the config that the build ships. Every balancer is counted. In fd008bd3's second run another voter led, so another zone was lost.

| Three runs each, s | 0.5.0 | fd008bd3 | |
| --- | --- | --- | --- |
| Tablets that lost a stream, thousands | 59; 65; 65 | 69; 70; 74 | |
| Half of them were back, from the fault | 39; 37; 31 | 14.5; 13.2; 13.0 | |
| Nine in ten were | 57; 58; 56 | 18.4; 18.6; 16.9 | |
| **The p99** | **73; 74; 73** | **23.7; 30.9; 22.7** | The target is 9, and the limit about 8 |
| The last | 117; 128; 158 | 29; 41; 42 | |
| The p99 behind the median balancer | 55; 49; 45 | 23.8; 30.5; 22.7 | |
| The same behind the worst | 114; 126; 132 | 24.4; 37.0; 23.1 | |
| The others, which arrived after the fault: p50 | 18.7; 13.4; 11.9 | 10.9; 6.8; 3.9 | |
| **Their p99** | **37.8; 28.8; 31.3** | **22.9; 24.8; 23.3** | The target is 2 |
| The p99 of the whole wave's tablets that met no failure | 33.8; 23.7; 25.3 | 20.3; 15.5; 16.6 | |
| Arrivals whose connection failed, thousands | 65; 60; 53 | 2.8; 0.5; 1.0 | |
| Their p99 | 94; 123; 119 | 29; 46; 33 | |
| Commit to tablet p99 | 9.4; 2.4; 2.6 | 6.7; 3.2; 3.2 | The target is 0.5 |
| Tablets not served within 120 s of the wave's end | 75; 123; 864 | 0; 0; 0 | |
| Balancer machines that cut a sound node's streams | 17; 21; 19 | 0; 0; 0 | |
| A balancer machine's busy cores, before the fault | 1.5 | 1.0 | |

The limit is 2 s to notice, 5 s of retry wait, and 70,000 reconnects at [their floor](where-the-time-goes.md#a-zone-is-cut-off-at-the-peak) of 440 µs on 34 cores. It leaves out the tunnel. fd008bd3 is at three times that.

**Much of the gain is the balancer's.** 0.5.0's checks over TLS left these balancers 0.1 cores idle, and 32 to 37 of the 48 marked a sound node down before the fault. All of its unserved tablets were behind one machine,
which lost 0.6 to 0.8 cores to its host. The new script cut no sound node there either, though once it took 6.3 s to cut the lost ones, where the others took 1.8. The nodes' changes were not run without the balancer's.

| Where a lost tablet's wait went, s | 0.5.0, mean | Its slowest 1% | fd008bd3, mean | Its slowest 1% |
| --- | --- | --- | --- | --- |
| Noticing | 6.7; 5.6; 4.6 | 17.0; 7.6; 5.7 | 1.8; 2.2; 2.0 | 2.6; 3.6; 2.1 |
| Retry waits | 10.0; 11.2; 10.4 | 28; 30; 33 | 5.1; 5.1; 5.2 | 5.1; 5.7; 6.1 |
| Attempts that failed or were referred | 6.1; 7.5; 6.3 | 32; 41; 36 | 0.0; 0.2; 0.1 | 0.0; 2.1; 1.1 |
| The last attempt's handshake | 3.7; 4.6; 4.3 | 3.3; 6.2; 5.3 | 2.0; 2.8; 2.4 | 3.5; 9.9; 5.8 |
| Its wait for a session | 13.9; 9.8; 9.1 | 0.5; 0.5; 0.5 | 5.3; 3.7; 3.7 | 12.9; 11.1; 7.7 |
| Its download | 0 | 0 | 0 | 0 |

On fd008bd3 the others waited almost only for a session: 5 to 10 s on average, and 18 to 24 s among their slowest 1%.

| A surviving replica's two cores, from 7 to 17 s after the fault, as the mean of the runs | 0.5.0 | fd008bd3 |
| --- | --- | --- |
| Computing: catching tablets up | 0.19 | 0.30 |
| Computing: handshakes, requests and live updates | 0.51 | 0.49 |
| Computing: the log and the store | 0.15 | 0.16 |
| Computing: mostly the balancers' checks | 0.10 | 0.03 |
| Sending, outside the process | 0.63 | 0.57 |
| Waiting for the host | 0.37 | 0.37 |
| Idle, with a read outstanding | 0.00 | 0.01 |
| Idle | 0.05 | 0.06 |

**The last were the slow machines, once the quick ones were full.** On fd008bd3, half of the 17 serving nodes had done their catching up 24, 22 and 20 s after the fault, nine in ten after 33, 37 and 33 s, and the last after 42, 38 and 43 s.
Ten to twelve of them ended at their limit of 18,500 streams. In the first run the last was the node that had lost a core, and it held only 11,300. On 0.5.0 all were still at work when the readings ended, 46 s after the fault.

## Twenty nodes

| 300,000 tablets within 30 s, probing for room | 0.5.0 | fd008bd3 | The limit |
| --- | --- | --- | --- |
| Tablets finished a second | 8,330; 8,110; 8,070 | 8,370; 8,370; 8,480 | [About 24,000](where-the-time-goes.md#300000-tablets-within-30-s-on-twenty-nodes) |
| Half of the nodes had finished after, s | 36.2; 36.4; 36.7 | 36.7; 36.4; 35.9 | |
| Nine in ten had, s | 37.5; 38.3; 41.2 | 38.8; 40.4; 37.2 | |
| The last had, s | 38.5; 41.2; 41.7 | 39.3; 40.6; 41.7 | 30 |
| The typical tablet waited, s | 4.3; 4.0; 4.7 | 3.2; 3.5; 2.7 | 0.01 |
| **The p99, s** | **10.6; 10.6; 10.9** | **8.5; 9.6; 8.1** | The target is 2 |
| The slowest 1%: earlier attempts, s | 4.0; 0.5; 0.7 | 0.6; 0.5; 1.0 | |
| Until the response's headers, s | 3.2; 3.0; 3.0 | 3.1; 2.8; 3.9 | |
| From there to the first line, s | 5.1; 7.8; 8.1 | 5.1; 6.8; 4.6 | |
| **Commit to tablet p99, s** | **1.6; 1.7; 1.6** | **2.6; 2.5; 2.5** | The target is 0.5 |
| The same once all had connected | 0.15; 0.16; 0.12 | 0.13; 0.18; 0.16 | |
| Referrals, thousands | 15; 19; 11 | 16; 11; 19 | |
| Refusals | 46; 206; 0 | 715; 260; 522 | |
| Failed attempts | 0; 80; 0 | 471; 0; 395 | |
| **A replica's two cores,** until nine tablets in ten were done, as the mean of the runs | | | |
| Computing: catching tablets up | 0.45 | 0.48 | |
| Computing: handshakes, requests and live updates | 0.43 | 0.43 | |
| Computing: the log and the store | 0.13 | 0.12 | |
| Sending, outside the process | 0.55 | 0.54 | |
| Waiting for the host | 0.28 | 0.32 | |
| Idle, with a read outstanding | 0.02 | 0.02 | |
| Idle | 0.13 | 0.08 | |
| Its disk was busy for | 20%, at 1,690 reads a second | 21%, at 1,750 | |
| Its memory peaked at, MB | 440 to 710 | 480 to 710 | |

**The p99 is a fifth lower, and connected tablets pay 0.9 s for it.** Their 2.5 s is more than the two that [overload](../../docs/overload.md) promises. [The extra thread for downloads](#switches) proved to be the larger cause. The fleet finishes 3% more tablets a second, and is at 2.9 times the limit.
In each run, two nodes had 45 to 92% of the slowest 1%. The node that had lost a core was the first of them in four runs of six. The leader took almost no tablets.

| One pair each | p50; p99, s | Finished a second | The last, s | Commit p99, s |
| --- | --- | --- | --- | --- |
| Within 30 s, at random: 0.5.0 | 4.5; 17.2 | 7,590 | 45.9 | 1.4 |
| fd008bd3 | 2.0; 15.5 | 8,050 | 45.6 | 1.8 |
| Within 20 s, probing: 0.5.0 | 12.6; 25.2 | 8,380 | 46.7 | 1.4 |
| fd008bd3 | 12.5; 18.9 | 9,020 | 40.9 | 1.7 |

At random, one slow replica had 85 to 88% of the slowest 1%.

### The four pairs before those

After the cluster had been killed and started, up to five replicas fetched a whole copy of 3.4 GB from a voter. That followed 18 starts of 24, on both builds, and we did not find why.
In the first four pairs of probing runs, such a copy often overlapped the wave. All later runs waited for the copies, and in the runs with a lost zone they had ended before the wave.

| Within 30 s, probing | 0.5.0: p99, s | Finished a second | Copies in the wave | fd008bd3: p99, s | Finished a second | Copies in the wave |
| --- | --- | --- | --- | --- | --- | --- |
| First pair | 21.8 | 6,750 | 1 | 9.5, but the writer stopped after 21 s by our mistake | 8,870 | 1 |
| Second | 15.6 | 7,440 | 1 | **20.3** | 7,380 | **0** |
| Third | 11.9 | 7,990 | 0 | 20.6 | 7,210 | 2 |
| Fourth | 15.9 | 7,250 | 3 | 11.5 | 8,250 | 1 |

**No copy excuses fd008bd3's 20.3 s.** Two thirds of its slowest 1% were on one follower, whose machine was slow throughout these pairs. The log, the store and its other duties took half a core, and catching up got 0.12.
It referred 10,700 tablets and served 4,100. In 0.5.0's run after it, the same voter referred 3,000 and served 5,900.

### Switches

To find what had made commits late, and whether the slow nodes could be spared, fd008bd3 got switches that a running node reads. These runs followed the pairs, within 30 s and probing, on the same nodes.
The nodes were restarted only before the first run of the first row and of the fourth, so these p99s are not comparable with the pairs'. Rows one to three took turns, then four and five, and then six and seven.

| The switches | p99, s | p50, s | Finished a second | Commit p99, s | Referrals, thousands | Refusals | The worst node's part of the slowest 1%, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 6.8; 6.8 | 2.0; 2.1 | 8,640; 8,870 | 2.38; 2.47 | 13; 17 | 28; 210 | 60; 58 |
| *Open:* the probe compares a node with the open nodes only | 5.5; 7.0 | 1.7; 2.5 | 9,000; 8,730 | 2.29; 2.24 | 17; 13 | 139; 0 | 56; 42 |
| 0.5.0's count of download threads, and its probe of a nearly full node | 7.6; 7.0 | 2.0; 2.8 | 8,680; 8,730 | 1.87; 1.84 | 21; 19 | 351; 192 | 54; 68 |
| 0.5.0's hold of live updates | 7.9; 8.7; 7.3 | 2.8; 3.0; 2.7 | 8,420; 8,420; 8,720 | 2.26; 2.21; 2.06 | 16; 16; 14 | 826; 1,565; 233 | 30; 63; 68 |
| The same, and open | 7.0; 6.0 | 2.6; 1.9 | 8,610; 8,820 | 1.94; 2.15 | 17; 17 | 561; 85 | 55; 47 |
| 0.5.0's count of download threads | 6.1; 6.0; 6.8 | 2.0; 2.0; 2.1 | 8,860; 8,750; 8,690 | 1.91; 1.81; 1.88 | 16; 17; 17 | 438; 1,472; 0 | 59; 45; 65 |
| The same, and open | 6.7; 7.8; 9.9 | 1.8; 2.2; 3.5 | 8,710; 8,590; 8,330 | 2.00; 2.04; 1.88 | 20; 19; 15 | 233; 155; 0 | 39; 69; 82 |

- **The extra thread made commits late, and finished no more tablets.** We had blamed the longer hold. All eight runs without the thread had 1.8 to 2.0 s, and the nine with it 1.9 to 2.5.
- **The longer hold does gain,** about a second of the wave's p99.
- **Open showed no gain.** It had the lower p99 in three of seven pairs, and the higher in all three with 0.5.0's count of threads. The node that had lost a core was the worst in 13 runs of the 17, with or without it.

No lost zone was played with any of these switches.

## What stands in the way

| Target | Measured here | What stands in the way | The measurement |
| --- | --- | --- | --- |
| A lost zone's tablets are back in 9 s | 23 to 31 s | Noticing and the retry wait take 7 s, so 70,000 reconnects would have to take 2. The survivors have no CPU for that, and a reconnect cannot be told from a cold tablet before its handshake. | They had 0.06 cores idle. The mean reconnect waited 2.4 s for its handshake and 4.2 s for a session, and only 7 to 8% were back within 9 s. |
| The others wait 2 s meanwhile | 23 to 25 s | The survivors owe more than they can do, and the reconnects go first. 17 nodes have places for only 5% more than the fleet, so the slowest must take their share. | Ten to twelve nodes were full, and the last finished 16 to 23 s after the median one. |
| 2 s within 30 s, probing | 8 to 10 s, and 6 to 7 at best with switches | 10,000 tablets arrive a second, and 8,400 finish. Half of each machine goes to sending and to the host. | 0.08 cores were idle, and half of the nodes finished 6 s after the last arrival. |
| The same at random | 15.5 s | The same, and referrals move too little off the slowest node. | One replica had 88% of the slowest 1%. |
| Commit to tablet in 0.5 s | 2.5 s, and 1.9 without the extra thread | A full node holds live updates back in order to finish arrivals. | It is 0.12 to 0.18 s once all have connected. A hold of 250 ms still gave 0.66 s, and the wave's p99 rose. |
| 12,000 finished a second | 9,000 | A tablet would have to cost a quarter less. Catching it up is a quarter of the machine, and no change made that cheaper. | Within 20 s, 0.07 cores were idle. Even with no live updates, a node finished only 480 a second. |
