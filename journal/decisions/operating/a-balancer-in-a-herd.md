# A balancer in a herd

## The problem

On [the fleet of 0.5.0](../../measurements/the-fleet-of-0-5-0.md), a quarter of the HAProxies cut sound nodes when a zone's tablets came back. The first mend cut a node only while another had answered every check.
[On one machine](../../measurements/a-lost-zone-on-one-machine.md), that script still cut a sound node in one run of three. The balancer also sent 1,200 new tablets to dead nodes, during the 2 s before it marked them down.

## The design

Two questions had one answer, and now have two.

| Question | A wrong yes costs | So |
| --- | --- | --- |
| Should this node get no new tablets? | Nothing | It gets none from its first unanswered check. |
| Should its streams be cut? | A retry wait for thousands, and a larger herd | It must fail a quick check and a patient one, while a third of the nodes answer. The silence must last six times as long as checks have lately been late. |

**Checks are in plain HTTP, even if the nodes have TLS.** Each check is a new connection. On the fleet their handshakes took 0.7 of a balancer machine's two cores, and over 0.1 of each node's.
So the balancers were starved partly by their own checks. We had blamed the simulators, and then the host. The admin port tells a handshake by its first byte, and answers only the probes without one.

## The options

These are runs of `zone` with the build 42577572, on a busy machine. Only these summaries were kept.

| The balancer | The lost zone's tablets, p99, s | The others |
| --- | --- | --- |
| As before | 32.2; 27.0; 23.2 | 21.5; 18.5; 14.0 |
| **As above** | 21.2; 23.6; 22.4 | 10.3; 13.0; 11.7 |
| With `balance leastconn` | 30.3 | 23.2 |
| With no steering by `/probes/room` | 31.5 | 21.8 |

## What it costs

One late check of each node now empties the backend `with_room`, and new tablets then go to `ready`. A tablet that is being retried stays in its backend, [and gets a 503](../../bugs/serving/bug-haproxy-retries-found-no-node.md).
