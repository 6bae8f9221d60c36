# How a node stops: by a drain, or all at once

## A drain

`kill -9` loses nothing, so a drain is only worth its code if it shortens the pause that the fleet sees. We signalled
the demo's leader in turn with nothing, SIGTERM and SIGKILL, four times each, under 1,000 tablets and 5,000 changes/s.
The figure is the longest gap between two checkpoints on a follower in the next 5 s, read by polling `/metrics`. The
32-core machine had a load average of 110 to 150, which the first row shows.

| Signal | Longest gap, ms |
| --- | --- |
| none | 152, 181, 280, 640 |
| SIGTERM, with a handover | 263, 301, 434, 527 |
| SIGKILL, with an election | 871, 1,134, 1,139, 1,217 |

A handover is within that machine's noise, and an election is not. After those eight restarts, all 1,000 tablets held
exactly Postgres's rows.

Stock clients retry after a fixed 5 s with no jitter, so tablets that leave together come back together. A drain
therefore spreads them out, at 5 ms a tablet and over 20 s at most. A fixed period would make a developer's Ctrl-C wait
20 s for one client. [Restarts without a retry wait](restarts-without-a-retry-wait.md) has the rest of a drain.

## All at once

A panic on any thread exits the process. The alternative, restarting the thread, needs an argument for each thread that
its shared state is still sound. Without one, a node that has lost its flusher or its applier still answers probes.

Damage to the store is the exception, because a peer can cure it without a restart. The store's error must then be kept
from the cluster, which stops for good at any failed apply. In the test, a leader with a damaged page was serving again
0.8 s after the bad read (400 rows, so this is the fixed cost alone).

One wrong guess: we took "a copy has arrived from a peer" as the end of a repair. A young cluster still has its whole
log, and refills an emptied node from that with no copy at all. The node then stayed marked as damaged, and would have
emptied itself at every start. The test that damages a stopped node caught it. A repair now ends when the store is sound
and the node is in touch with its cluster again.
