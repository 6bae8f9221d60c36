# The fleet of 0.5.0

## The questions

One machine cannot show the network's cost, the spread between slow and quick machines, or what a balancer does with that spread. [The last runs](where-the-time-goes.md) left three things open.

1. What is the p99 of the release's build when 300,000 tablets return to twenty two-core nodes within 60 s, and within 30 s? One run had suggested that a balancer which probes for room halves the latter.
2. When one zone of 27 such nodes is cut off at the peak, how soon are all of its tablets back? Last time HAProxy shared the simulators' machines, and five of 24 cut sound nodes. Now each balancer has a machine.
3. What does the stock SDK wait in those waves, and does it end with Postgres's rows?

## How it was run

The build was 8c1bdb2d. The release differs from it by four fixes to restores, tenants and queries, which Fieldline does not reach. An earlier build of the same day prepared the night, and the nodes were then restarted on this one.
The machines and the load were [as last time](where-the-time-goes.md#the-machines), but they were other machines, and quicker ones. **0.4.1 did not run on them, so nothing here is a gain of the code.**
The one comparison of the two on a fleet remains [an eighth more tablets a second](where-the-time-goes.md#asked-again).

The runs within 30 s took turns between the two balancers. Each run compared 2.98 million rows with Postgres, and none differed. Sixty devices with `@powersync/node` 1.1.1 returned in each, and all ended with Postgres's rows.
It all took 155 core-hours.

## Twenty nodes

| Three runs each | Within 60 s | Within 30 s, at random | Within 30 s, probing for room | The limit |
| --- | --- | --- | --- | --- |
| Tablets finished a second | All 5,000 | 8,040; 8,730; 9,200 | 9,390; 9,270; 9,330 | About 24,000 |
| The last was done after, s | 60.8; 60.6; 61.1 | 49.8; 37.2; 34.9 | 35.9; 35.9; 34.3 | 30 |
| Half of the nodes had finished after, s | | 34.9; 33.4; 32.1 | 35.7; 35.9; 31.9 | |
| Nine in ten had, s | | 46.4; 37.0; 34.3 | 35.9; 35.9; 33.3 | |
| The typical tablet waited, s | 0.10; 0.10; 0.11 | 2.1; 1.3; 1.1 | 0.88; 0.63; 0.68 | 0.01 |
| **The p99, s** | **0.57; 0.63; 0.54** | **15.7; 7.4; 6.4** | **3.5; 3.6; 3.2** | The target is 2 |
| Commit to tablet p99, s | 0.49; 0.36; 0.34 | 1.5; 1.9; 1.8 | 1.5; 1.5; 1.4 | The target is 0.5 |
| The same once all had connected | 0.50; 0.15; 0.15 | 0.21; 0.38; 0.52 | 0.33; 2.0; 0.17 | |
| Referrals, thousands | 22; 23; 21 | 40; 42; 46 | 21; 23; 21 | |
| Refusals | 0 | 0 | 162; 226; 0 | |
| The stock SDK's median, s | 0.19; 0.16; 0.19 | 2.1; 1.6; 1.2 | 0.64; 0.70; 0.57 | |
| Its longest wait, s | 0.75; 0.55; 0.86 | 18.1; 7.2; 7.3 | 3.4; 3.3; 2.9 | |
| **A replica's two cores,** until nine tablets in ten were done, as the mean of the runs | | | | |
| Computing: catching tablets up | 0.28 | 0.45 | 0.47 | |
| Computing: handshakes, requests and live updates | 0.28 | 0.37 | 0.37 | |
| Computing: the log and the store | 0.14 | 0.13 | 0.12 | |
| Sending, outside the process | 0.46 | 0.55 | 0.56 | |
| Waiting for the host | 0.18 | 0.29 | 0.27 | |
| Idle, or waiting for a read | 0.66 | 0.21 | 0.21 | |

**A balancer that probes for room halves the p99, as that one run had suggested.** The nodes are then 7% short of the 10,000 tablets a second that arrive. The first run at random was the first after the restart, and its
slowest 1% spent 14.6 s waiting for their first line. The second probing run had 85 failed attempts, and late commits after the wave. We did not find why. A replica's memory peaked at 540 to 670 MB.

## A zone is cut off at the peak

27 nodes took the wave of 60 s, and after 45 s the leader's zone lost all of its packets for 75 s. Each of 24 two-core machines ran two HAProxies with deploy/haproxy.cfg, in `mode tcp`, for one simulator.

| p99, s | Three runs | Target |
| --- | --- | --- |
| **All tablets that lost a stream were back,** from the fault | **59; 42; 69** | 9 |
| The same behind the median balancer | 35; 26; 28 | |
| The wave of tablets that met no failure | 18.6; 14.9; 12.8 | 2 |
| Commit to tablet | 1.9; 2.6; 1.7 | |
| Balancers that cut at least twice the streams that the zone had | 5; 6; 6 | |
| Tablets that were not served within 120 s | 0; 0; 8 | |

No row was wrong. The simulator of those eight tablets gave up, so the third run compared 2.86 million rows.

**Machines of their own did not cure the balancers, as we had guessed they would.** A quarter of them still took sound nodes for dead, and they were largely the same ones each time. In the first run six marked every node down, which the others did not,
so the nodes were answering. Their busiest seconds took 1.5 of their two cores, and the host took up to 1.3. The one that lost most to its host, 0.7 cores on average, was among the worst in each run, but some that lost 0.2 were too.
So starvation is the likely cause, and is not proved. The checks' limit of 750 ms is what finds a silent zone in 2 s, and it cannot tell that from a balancer that is itself late. A balancer needs CPU to spare for the moment when a third of its streams reconnect.

Behind a sound balancer the wait is still [the nodes' capacity](where-the-time-goes.md#a-zone-is-cut-off-at-the-peak).
