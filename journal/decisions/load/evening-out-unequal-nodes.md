# Evening out unequal nodes

## The problem

The [controller](past-capacity.md) ended the collapse, and left three misses. A herd on three voters caused over 0.1 referrals a tablet in two
runs of ten. On 20 two-core nodes there were 0.13 to 0.17. And the wave's p99 there was 24 s while its median was 1.8: the machines' speeds differ
twofold, and the tail was the slow ones'.

## The arithmetic

A node has 2 cores, of which the log takes 0.35. A returning tablet costs 4.2 ms with its packets, and its handshake is 1.5 ms of that. A connected
tablet gets 0.45 updates a second, at about 150 µs each. We fitted those figures to the fleet's sweep, and did not measure each.

At the end of the 60 s wave a node needs 263 × 4.2 ms = 1.1 cores for arrivals, and 15,800 × 0.45 × 150 µs = 1.07 for updates. It has 1.65.

| Lever | What it can give |
| --- | --- |
| Holding an update for h seconds | A share 1 − 1 / (1 + rh) of the updates, where r is the rate of the changes that are held. That is 6% at 200 ms, 24% at 1 s for crowds' changes alone, and 36% at 1.25 s for all. |
| Resting after an update | 7% at a second, as before |
| Keepalives | Nothing is left. One rides on an update if it is due within 7 s, and 95% of such spans have an update. |
| A referral | It saves a node 2.7 ms and the later updates. But the node has paid 1.5 ms, and the next one pays that again. Where under a third of tablets find room, it loses. |
| The balancer's probe | It moves a tablet for nothing. |

So no pacing within a commit's 500 ms makes a short node sufficient. Past capacity the bound is 2 s, and a hold is worth a fifth of the machine.

## The simulation

`overload/simulation.rs` gained live updates, jitter, each tablet's wait, and balancers that probe. With the old controller it gave a p99 of 33, 51 and
57 s at 8,000, 20,000 and 37,500 arrivals a second, where the fleet had 37, 52 and 56. It gave 0.19 referrals where the fleet had 0.15 to 0.17.
**Every figure below is simulated unless it says otherwise.** "Even" is 19 speeds spread twofold. "Outlier" has one node at 0.58, and one at 0.8.

## What each change gave

The wave over 60 s, as p99 in seconds and referrals a tablet. Each line adds to the one before.

| Change | Even | Outlier | Even, probed by many balancers | Even, at 20,000 a second |
| --- | --- | --- | --- | --- |
| Before | 14.5; 0.17 | | 14.5; 0.12 | 50.6; 0.19 |
| A slow node fails `/probes/room`, and referrals are rationed | 14.3; 0.13 | 19.0; 0.10 | 3.2; 0.02 | 59.6; 0.09 |
| Waiting handshakes count as part of the queue | 13.3; 0.13 | 6.4; 0.11 | | 58.9; 0.09 |
| Referrals to room do not spend the ration | 12.8; 0.14 | 5.5; 0.12 | 3.3; 0.03 | 59.1; 0.08 |
| A hold of 1.4 s, not 1.2 | 11.6; 0.14 | 4.9; 0.12 | | |
| A crowd's tablets' own changes are held too | 8.6; 0.14 | 3.6; 0.12 | 2.1; 0.02 | 55.2; 0.08 |
| Back to 1.25 s, since the fleet's commits took 1.75 s at p99 with 1.2 | 9.7; 0.14 | 4.0; 0.12 | 2.2; 0.02 | 55.7; 0.08 |

The second line's gain with a probe is the probe's alone: with the ration and no steering it was 14.0.

### The ration

At a herd's end the quick nodes are idle, so the old rule moved all that a slow node had left. With one node of three at 0.6, perfect evening takes
0.1 of the tablets, and a third of those come back and are referred again. So the target of 0.1 cannot be met by a better estimate. It needs a
decision to leave some room unused.

Nodes now report their recent sessions and referrals. A node tolerates being slower than its peers by a factor that rises from 1 to 4 as the
cluster spends 0.04 referrals a session. The factor multiplies the peers' *worst* wait since its own queue formed. Among peers that were idle
throughout that is zero, so one late node among idle ones sheds as before.

| A herd on three nodes, with one at this speed | 0.8 | 0.6 | 0.45 | 0.3 | 0.1 |
| --- | --- | --- | --- | --- | --- |
| Referrals, before | 0.00 | 0.11 | 0.21 | 0.33 | 0.38 |
| After | 0.01 | 0.02 | 0.02 | 0.07 | 0.39 |
| The last tablet's wait in seconds, before | 9.7 | 11.1 | 12.1 | 12.9 | 33 |
| After | 9.6 | 12.9 | 17.2 | 23.8 | 32 |

**The ration has a price:** with no probe, a herd's slowest tablets wait 17% longer on the even cluster, and longer still beside one very slow node.

| Tried | Why not |
| --- | --- |
| The factor times what each tablet had waited | Its wait for a handshake is not seen, and is most of it on a slow node. At 0.45 there were still 0.21 referrals. |
| A most of 2.5, not 4 | 0.08 referrals at 0.45, and 0.11 on the even cluster |
| A most of 2 or 1.5 in large clusters | The even wave's p99 fell by 15% and 19%, for 0.13 and 0.17 referrals at 8,000 a second. |
| In large clusters, a most of 1 plus a twentieth of the peers' wait in seconds | A wave 8% short of CPU had a p99 of 13.7 s, not 18. But there were 0.14 referrals at 8,000 a second, and that p99 misses its target either way. It is the commit "Spend more referrals on a large cluster's slowest nodes while waits are short". |
| Moving the newest of the waiting tablets, not any | No change |
| Going by the quickest third of the peers, not the median | More tablets bounce: 0.25 referrals, and the last tablet finished 6 s later. |
| Referring early, by CPU use, before a queue forms | The p99 fell by 5 to 25% for up to 0.09 more referrals, also in waves that needed none. |
| Counting any peer with a queue as past capacity, in small clusters | It saved 0.01 to 0.05 referrals in slow herds, and lengthened their waits by a fifth. |

### Handshakes are part of the queue

The outlier's p99 did not move with any tolerance, which we had taken for its cause. A trace showed 40 applicants, as intended, and 2,500 handshakes.
The node capped only the first, so it went on opening sessions, whose updates took the CPU that it needed to refer the rest.

### The probe

A node fails `/probes/room` when 45% of recent arrivals went to peers that wait 150 ms less. The first rule compared with the median peer. With idle nodes
outside the balancer that would have failed every node inside it, so the rule counts arrivals. A test runs HAProxy's timing on clusters of 1 to 37 nodes,
and asserts that the balancer always has a node.

One balancer gains less than many, since it turns a node off and on whole: 6.5 s against 2.1. Near capacity it can be worse than no probe (2.4 s against
1.5), though with two thirds of the referrals. A margin of 10% or 25% on the peers' wait made the p99 up to 13% and 46% longer.

### The hold

| With a probe, on nodes 1.2 times as quick | Wave p99, s | Updates held for over 300 ms |
| --- | --- | --- |
| As long as tablets wait, up to 1 s, as before | 0.6 | 7.7% |
| None | 1.0 | 0 |
| 1 s as soon as there is a queue | 0.5 | 15% |
| **200 ms until tablets wait 0.67 s, and then rising** | 0.7 | 0.8% |

Only the last meets both of the cold wave's targets there and still holds for long past capacity. The old rule also jumped from no hold to 1 s when the log was 1 s late,
which put commits over 2 s. That now happens at 2 s.

### The read barrier

A busy node confirms at most every 30 ms, not 8 or 15. By arithmetic that is 30 round trips a second on each link in place of 85, which is 1% of a core on a leaf
and 6% on a feeder of four. It adds 10 ms a level to a connect, and only while the CPU is full. **We did not measure the gain.** Gossip's 27 calls a second were left, since
the link's delay is estimated from them.

## With real processes

Three one-core voters took 12,000 tablets within a second, ten times, at a load average of 30 to 60. There were 0.00 to 0.04 referrals a tablet, and the last
waited 3.5 to 6.4 s. Commits took 1.2 to 1.6 s at p99, and were back under 500 ms within 0.6 s of the last tablet.

At a load average of 80 to 130, earlier builds had up to 0.10 in sixteen judged herds, and 0.16 in one that we traced. There another program had taken one node's core, and it
was 15 times as slow as its peers. A starved simulator also spreads a herd out, so that peers have room. We take both for the rule at work.

With a busy loop on one node's core, and the wave over 15 s, that node referred 1,100 to 1,900 tablets and the p99 was 0.6 to 1.0 s.

On 20 two-core nodes the cold wave's p99 was 26 s before the handshakes were counted and 22 s after, with 0.13 referrals in both, of which 0.05 were the leader's. Other parts changed
between those runs too. **With no probe, a wave near capacity still misses the target of 0.1.** With one it had 0.05.
