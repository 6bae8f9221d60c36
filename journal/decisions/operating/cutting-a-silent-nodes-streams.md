# Cutting a silent node's streams

## The problem

A frozen zone cost its tablets 47 s behind the manual's HAProxy ([how that was timed](../../measurements/a-lost-zone-and-a-capped-disk-in-the-benchmark.md)). A dead node can do nothing
about it, so the balancer must cut the streams. But the balancer must also steer by `/probes/room`, which fails on nodes that still serve. HAProxy has one health state
for each server, and `on-marked-down shutdown-sessions` acts on that state.

## The options

| Option | Against |
| --- | --- |
| Check liveness alone, and cut | 7.7 s for a freeze, but no steering, and a draining node gets tablets until its port closes |
| Check room, and cut | It cuts every busy or draining node |
| Check room in a backend with no traffic, and pick servers by `use-server` rules | The rules replace the balancing, and grow with the nodes |
| A new probe that answers 404 for "no room", with `disable-on-404` | Nodes of 0.4.1 answer 404 to it, so all would be out during an upgrade |
| **Check room, with `http-check expect error-status L7OKC`** | One failed check takes a node out, and one good check puts it back |

With the last, any answer but 200 is a "conditional pass": the server gets no new connections, and keeps those that it has. Only silence or a refused connection marks it down.
A second backend checks readiness, and is used while no node has room. That makes the quicker steering safe, and serves a balancer that has only one region's nodes.

The checks go to the admin port, which has its own runtime at a higher priority than the tablets' threads. On the client port, a probe queues behind a wave's handshakes.

## The times

The target is 9 s from the fault, of which the SDK's retry wait takes 5 and the herd about 1. Three checks of 750 ms, 50 ms apart, cut a node that has been silent for 2.35 s, and
at most 2.85 s after the fault. Two checks of 1 s would be as quick, but HAProxy gives a check only `inter` to connect, and then two lost packets would cut a node.

`timeout connect 5s` was why a partition had taken 10.1 s even with a cutting check. It is now 1 s, and each retry goes to another node.

An isolated node answers its checks, so it must let its tablets go by itself. That took up to 4.6 s, and then the tablets waited 5 s more: the node referred them only if it could
reach a ready peer, which an isolated node never can. It now refers them in any case. The cost is that a loss of the whole majority makes each connected tablet fetch one token.

## Measured

One run each, on a machine with a load average of 100 on 32 cores.

| Test | Before | Now |
| --- | --- | --- |
| Six stock Node SDKs with default settings, one of three nodes frozen: until each had a later commit | | 8.0 s |
| The same, with the leader frozen | | 7.8 s |
| The same, killed | | 5.2 s |
| `zone --fault partition`, p99 from the fault. It had 15,000 tablets before, and 1,500 now. | 10.1 s | 8.7 s, noticed in 2.0 |
| `zone --fault isolate`, with 1,000 tablets now | 9.8 s, for all of the zone's tablets | 285 were referred, and 55 had an outage, of up to 9.4 s |

Those 55 had probably arrived after the fault, and were refused after their wait at the read barrier. Such tablets are now referred too.

In the partition, 467 of 1,500 tablets had an outage, which is the lost third. So no other node was cut, although all were starved of CPU.

## Not done

- A node whose control threads live while its tablets' threads hang passes its checks. Failing the probes on a missed heartbeat of those threads would steer tablets away, but could not cut.
- nginx's timeouts and the advice for Kubernetes and the clouds were not timed.
- The warning about a lost zone counts streams and their memory, and not CPU.

## A full admin port looked like a silent node

A second reader, a model, held 64 idle connections to an admin port. The port then accepted no probe, and the real HAProxy cut that healthy node's streams after 2.4 s. Raising the limit would only move the fault, and closing the oldest
connection could cut a long `erase`. So past 64, the port takes up to 16 more connections at a time, each for one probe and half a second. Other requests there get 503. The port's loop also has its own task now, since it shared one with upkeep that can wait for the disk.
