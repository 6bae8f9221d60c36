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
