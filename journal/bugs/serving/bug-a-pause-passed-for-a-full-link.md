# A pause passed for a full link

## How we knew

Four nodes served 90 tablets over every transport and encoding, while one node at a time was drained, killed or paused. After each fault, every
tablet had to reach the last commit. All had the right rows, as a rule within 3 s. After a pause of 4 s, some took 14 to 19 s.

We first suspected a lost wake-up in the loops for live updates, since 20 s is also the keepalive's period. But the late tablets were those that
reconnect and download. `bucketsync_download_limit_bytes` showed the cause: the node that had been paused allowed its downloads 200 kB/s, on loopback.
A download of 10 MB took 19.5 s there, and under 5 s on the other nodes.

## The causes

1. A round trip to a peer leaves out the time in which this node was paused. But a pause counts only from 150 ms after the last tick. After a gap of
   2 s, one sample replaces the moving average, and the other peers' samples have expired. So the node saw a queue of 143 ms "on the way to every peer".
   It had sent next to nothing meanwhile, and took that for the link's speed.
2. A limit grows only while downloads use over half of it. Each period's use was capped at twice the limit, and moved the average by a fifth. A step of
   256 kB at 200 kB/s falls in one period and leaves twelve empty, so the average peaked near 0.4. The limit held every download back, never counted
   as binding, and stayed until it expired after 20 s.

## The fixes

A round trip that spans this node's own pause no longer enters the average. It still counts as the peer's lateness, so the detection of failures
is as before. Bytes that were sent ahead of the limit now count as use in the periods that pay for them, just as the threads wait for them.

We paused each of eight nodes once for 2.5 s, after holding its peers for 60 ms so that a round trip was likely to be under way. With release 0.3.0, five then limited
their downloads. Just before the fix two did, and after it none. We have not shown that this explains every late tablet of the first runs, whose machine was very busy.

In a model of 100 MB of downloads that follow one high delay on a quiet node:

| Steps of | Before | After |
| --- | --- | --- |
| 1 kB | 10.3 s | 10.3 s |
| 256 kB | 20.2 s | 10.3 s |
| 5 MB | 20.2 s | 10.2 s |

The earlier model sent bytes as a fluid, and so missed the second cause.

## What we did not do

- Starting a stale average from the least round trip would also hide the 150 ms. But it would quarter every sample of a peer that is seldom called.
- A real queue that is not of the downloads' making can still give a quiet node a limit that is far too low, for the 10 s above. Lifting such a limit at
  once needs a trial on a link that the log fills.
