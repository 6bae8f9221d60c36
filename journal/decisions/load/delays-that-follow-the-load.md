# Delays that follow the load

## The problem

Within capacity, a commit took 110 ms at p99 to reach a tablet, against a target of 50. Most of that was waiting on purpose, to save CPU on a fleet whose packets are dear.

| Wait, on two cores | Before | With CPU to spare |
| --- | --- | --- |
| Postgres is left unread | 40 ms | 8 |
| A busy stream's entries gather | 40 | 10 |
| The feed to read replicas gathers | 20 | 5 |
| A lap of live updates, at 60% of the CPU | 50 | 0 |

An experiment with a leader on four cores, a feed every 5 ms and no laps gave 41 to 64 ms in the wave, and 38 with all connected, for 0.2 more cores on the leader.
The second wait was not in that experiment's list. It sustains itself: an entry that gathered for 40 ms is large, and a large entry makes the next one wait.

## The options

| Option | Against |
| --- | --- |
| Shorter constants | A node that is short of CPU would pay for them just when it cannot |
| Each wait measures the CPU by itself | Three meters, and none knows of a busy replica |
| A busy replica paces its own pulls | Its read barriers would wait for that pace too |
| **One figure, which the server's controller sets** | It is a global of the process |

The *pressure* rises from 0 to 1 as the node's use of its cores goes from 65 to 85%, and each wait grows with it to its old length. A slope cannot flap as a switch would, though shorter waits raise the use.
Laps began at 50% before, which is where a node in an ordinary wave runs.

Each entry costs every node, so a peer that lacks CPU sets the pressure to 1. It says so in a spare bit of its load report, which 0.4.1 ignores. One busy node in twenty thus gives the old delays, and never worse.
The pressure is 1 until it has been measured, so simulations and the libraries' tests run as before.

## Measured, weakly

The machine had a load average of 80 to 170 on 32 cores, and time spent waiting for a core counts as use. These are single runs of `share --only live` with 600 tablets and 15,000 changes a second.
The old build was a release build and the new one a development build, so the CPU figures overstate the cost.

| Nodes | Commit to tablet p50, ms: old, new | p99 | The leader's µs for a change |
| --- | --- | --- | --- |
| Three voters, starved of CPU | 106, 110 | 257, 237 | 22, 28 |
| One voter, and both nodes at a higher priority than the rest of the machine | 131, 64 | 684, 208 | 20, 35 |

So starved nodes keep the old waits, and others seem to shorten them. Postgres and the tablets were starved in both rows. The target is not shown to be met: a quiet machine and a fleet must time it.

## Not done

In a herd the p99 is 1.34 s, which is the longest hold of a crowd's updates. A hold of 350 ms would meet the target of 0.5 s. But if a tablet's crowds change ten times a second, its writes would rise from 0.74 to 2.2 a second.
By arithmetic, that is half a core for 15,000 tablets, which the herd would lose. The hold stays until both have been timed.
