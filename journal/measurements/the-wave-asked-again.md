# The wave on the fleet, asked again

## The question

One node's share of the wave now fits in about half of two pinned cores on one machine, where the network is loopback and nothing else
takes those cores. The last fleet was a tenth short of CPU, since its tunnels and hosts take 0.85 cores of each node's two. One machine
cannot show that cost, nor the spread between slow and quick machines, nor the voters' share under a real network.

So: do twenty two-core nodes now keep up with 5,000 tablets a second, and if not, which nodes are late, and in which threads? The p99
belongs to the slowest machines of twenty, and referrals move tablets between them, so a smaller fleet would not answer it.

## The answer

They keep up. [The figures](figures-of-earlier-releases.md#a-fleet-before-04) have the runs. The first was of 41502b12, the 300,000 series of d9893539, and the 500,000 series of 84503e13.

| Build | Wave p99, s | Commit p99, s | Referrals a tablet | A replica's own cores; idle |
| --- | --- | --- | --- | --- |
| 288a2b4, on other machines | 8.5 to 10.2 | 1.6 | 0.15 | 0.95; none |
| 41502b12, one run | 0.70 | 0.38 | 0.09 | 0.86; 0.43 |
| d9893539: rows packed on the leader, laps | 0.60; 0.52; 0.55 | 0.39; 0.33; 0.34 | 0.07; 0.07; 0.06 | 0.82, 0.77, 0.74; 0.49, 0.60, 0.64 |

**How much of the fall from 9 s is ours is not known.** No release before 41502b12 ran on these machines, since it cannot open the newer data, and preparing a night again takes twenty
minutes. They look quicker than the last set: a loop in Python took 0.47 to 1.02 s, where a similar one had taken 0.63 to 1.76. The last fleet was only a tenth short, and past
capacity the p99 moves by seconds for a few per cent. On one machine the same work now takes about 15% less than in 0.3.0. Either cause would have been enough.
Nor are the last two rows alternated: the host's share fell from 0.18 to 0.09 cores over the same runs.

At the wave's end a replica's machine spent 0.34 cores catching up, 0.33 on connections and live updates, 0.2 on the log and the store, and 0.55 on the tunnel. The largest symbol was
deflate's matcher, at 3%. We had suspected first touches of the page cache, which a virtual machine pays for twice. They were 4%.

The late nodes are those whose host takes their CPU. One lost 0.88 cores that way, and referred a third of its tablets, so the p99 hardly saw it.

## What went wrong

- **A simulator's machine stalled** in the first run with the leader killed. Its own tasks were 2.4 s late at p99, and its tablets are 4% of the fleet, so they were the p99. The other 23
  shards had 0.49 to 0.71 s. The nodes' histograms had no request over 2 s.
- **Another was lost** before its results were fetched. So the second and third runs of both series had all 300,000 tablets connected, and measure 287,500 of them.
- **Commits took 0.71 s in one run of 500,000,** and 0.76 after its wave. The leader was compacting, one follower lost 0.85 cores to its host, and all three voters were being profiled.
  We did not tell these apart. Two runs with 287,500 tablets on the 34 nodes, begun just after 14 of them had filled, had 0.93 and 0.73 s, evenly on all shards. In the second the leader
  received 50,000 packets a second, against 14,000 as a rule, so [Postgres's packets](../decisions/ingest/full-packets-at-the-rated-load.md) may not have been full. That is the next thing to look at.
- **A lost zone cannot be absorbed by 34 nodes,** whatever their CPU: 23 times 18,500 streams is 425,500. It takes 41 nodes, or a higher limit on open files.
- **The search for spare capacity failed.** I ran 375,000, 187,500 and 100,000 tablets by leaving simulators out. A tablet that lost its node was back in 18, 14 and 13 s at p99. That hardly
  fell, because each simulator that was left still had 3,000 handshakes due at one instant, and ran 1.2 s late at each step. I should have thinned every shard. The nodes answered within 1.5 s in the last two.
- **A balancer that does not probe** sends a third of each retry to the dead zone again: 16 s at p99, with 287,500 tablets.

The whole took 128 core-hours.
