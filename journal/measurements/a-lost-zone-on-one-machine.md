# A lost zone on one machine

## The problem

On [the fleet](the-fleet-of-0-5-0.md), a lost zone's tablets were back in 26 to 35 s behind a sound balancer. `zone` showed 8 to 9 s, because its nodes had CPU and open files to spare.
A fleet run costs too much to try ideas on, and its figures did not say where a reconnect's time went.

## The stage

Each of the fleet's 17 survivors owes 4,300 reconnects in one instant and 4,400 cold tablets within 15 s, ends with 17,600 streams of 18,500, and finishes about 470 cold tablets a second.
`zone` now gives four survivors that share: 70,400 tablets within 60 s on six one-core nodes, of which the leader's two lose all packets after 45 s. The tablets are every technician of the crews that
[`share`](one-nodes-share.md) serves, so the data is no larger, and each tablet gets 0.45 live updates a second as in Fieldline. A process may open 20,000 files, so there are four simulators and twelve HAProxies.

| Question | Choice | Instead of |
| --- | --- | --- |
| How to make a node slow | A thread on its core spins in proportion to the node's own CPU time | A busy loop or a quota. A node reads its cores' idle time, and a slow machine that has no work is idle. |
| Which writes | Only those that a tablet reads, 5,900 a second | All 23,000. Postgres and the writer then took 2.7 cores. |
| The voters | One core each, and they serve | Two cores each, which left the load seven |
| Comparing builds | `--rounds` plays again on the same data, in 100 s | Four minutes and 12 GB for each |
| Where a wait goes | Each tablet charges every moment since the fault to one of seven parts, and counts its attempts | The wave's four legs, which stop at a tablet's first checkpoint |

**Our first stage starved its own load.** With two-core voters and all the writes, the simulators were 3.2 s late at p99, and the balancers took a mean of 9.9 s to cut the dead nodes. That was a fair likeness of the fleet's
starved balancers, but it timed nothing else. The load now takes 7 of its 10 cores, and the simulators are 0.1 to 0.3 s late.

The stage leaves out the network's cost for each packet and byte, so a change that only saves packets gains less here than on a fleet. Its nodes have one core and not two, and they apply a quarter of the log.
Other programs used the machine's other 16 cores throughout, and now and then these. Runs of one build differ by up to 1.4 times.

## Where the time went

The build was 42577572, with the balancer of that commit. Three runs, each of which compared 706,000 rows or more with Postgres. None differed.

| Seconds | The lost zone's tablets, mean | Their slowest 1% | The others, mean | Their slowest 1% |
| --- | --- | --- | --- | --- |
| Noticing | 2.6; 2.0; 2.0 | 5.8; 2.2; 2.1 | | |
| Retry waits | 5.9; 5.5; 5.5 | 13.8; 6.3; 5.8 | 0 | 1.0; 0.9; 0 |
| Attempts that were referred | 0.4; 0.4; 0.3 | 5.0; 4.8; 3.7 | 0.2; 0.2; 0.1 | 9.7; 4.5; 1.8 |
| The last attempt's handshake | 3.8; 3.9; 2.7 | 0.3; 8.6; 6.5 | 1.9; 1.4; 0.9 | 3.4; 8.4; 7.3 |
| Its wait for a session | 5.2; 3.8; 3.6 | 6.3; 5.7; 5.5 | 3.8; 2.9; 3.0 | 8.6; 5.6; 5.5 |
| Its download | 0 | 0 | 0 | 0 |
| **The median, and the p99** | 17.6; 15.0; 13.7 | **32.2; 27.0; 23.2** | 3.9; 3.6; 3.6 | **21.5; 18.5; 14.0** |

| Attempts that brought nothing | The lost zone's 17,800 to 19,400 tablets | The others |
| --- | --- | --- |
| Referred | 1,723; 1,024; 998 | 930; 1,210; 1,529 |
| Refused with 429 | 345; 9; 0 | 35; 31; 0 |
| Closed without an answer | 1,584; 0; 0 | 1,332; 1,164; 1,199 |
| Timed out | 0 | 0 |

So it is like the fleet. We had suspected refusals near the limit on streams, and they are the smallest part. The rest, from the largest:

- **Two queues, and the first is before the handshake.** A reconnect waits as long for its handshake as for its session, and nothing can tell it from a cold tablet there. The retry waits over 5 s are the simulators' own delay.
- **The last tablets are the slowest node's.** The quick nodes reach their limit on streams 13 to 20 s after the fault, and then idle. So the slowest must end with 15,200 streams whatever the balancer does, and sparing it early only puts its work off.
- **A tablet that is referred after waiting joins the back of another queue.** That is 2 to 10 s of the slowest tablets.
- **The election** stops new sessions for 1.2 s, and the backlog lasts until the herd comes.
- **The balancer** sent 1,200 arrivals to the dead nodes, and in the first run it cut a sound node in the herd. [Both are mended](../decisions/operating/a-balancer-in-a-herd.md).
- A node that is at its limit on sockets closes new connections unanswered, while it still passes `/probes/room`. That cost up to 1,100 tablets a retry wait in other runs.

The work itself sets a floor. The survivors were all full from the herd's arrival at 7 s until about 18 s. So no order of serving brings every tablet back in under 18 s here, and only an order that puts the reconnects first can bring those back sooner.
