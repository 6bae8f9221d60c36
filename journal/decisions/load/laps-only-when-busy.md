# Laps are spaced only on a busy node

## The problem

A node with most of its CPU free delivered commits later than fd7b372 did. [Laps](laps-and-thread-switches.md) were spaced by the rate of small updates even there, although they had shown no gain in CPU.

## The choice

| Option | Outcome |
| --- | --- |
| Never space them | Not chosen. Batched writes paid on the fleet's busy nodes. |
| Space them from 85% of the CPU, as fd7b372 batched | Not chosen. The fleet met its target with laps at lower loads too, and a step would swing. |
| **From nothing at half of the CPU, to the old length at four fifths** | Chosen. From 65% on, that is within an eighth of the old rule. |

`bench --launch 1 --no-tls --tablets 1000 --night 10 --only wave --away-nights 1 --wave-seconds 2 --steady-seconds 5 --rate 1250`, in turn, with the node on two cores of its own and the rest of the machine at a load average of 120.

| With all connected | fd7b372 | Before | After |
| --- | --- | --- | --- |
| Commit to tablet p50, ms | 9.2; 9.3; 8.8 | 14.3; 14.0; 14.0 | 11.3; 9.7; 9.7 |
| Its p99, ms | 29; 27; 27 | 31; 32; 31 | 32; 28; 28 |
| Cores | 0.49; 0.47; 0.45 | 0.48; 0.49; 0.49 | 0.46; 0.43; 0.46 |

A fourth run of *Before* had a p50 of 82 ms, while its threads waited twice as long for a core as they ran.

## What it does not mend

Our first runs had the node on one core, and showed no gain: 20 to 22 ms against 19 to 23. In other pairs there, fd7b372 was 7 to 11 ms quicker. A node's use counts the time that its threads wait for a core, and on two cores
that was as much as they ran. We infer that on one core it passes a half at under a third of the CPU. So a one-core node is still later than fd7b372.
