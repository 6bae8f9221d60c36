# When a node is late

## The problem

In a cold wave over 20 nodes, the leader had 14% idle, fell seconds behind, and refused tablets, each of which then
waited 5 s: [p99 was 5.2 s](../../measurements/the-fleet-at-full-size.md), against 369 ms with tablets on the replicas only. A wave at twice
the rate had a median of 25 ms and a p99 of 2 s, which is what one or two saturated nodes among 17 would give. That
was not confirmed on the fleet.

So there are two faults. Serving takes time from the log, which every node waits for. And a load balancer gives each
node an equal share, whatever time it has.

## The log goes first

Serving threads now run at a lower priority. A quota for serving would have to guess what ingest needs; the kernel
knows at each moment, and leaves nothing unused.

- **Niceness 10 and 12 came first.** It held the leader's lag at its floor, but other processes then take serving's time
  too: beside niced compilers at a load average of 161, one run's p99 was 5.1 s. At 5 and 7 the lag is as low, so those stayed.
- **It does not help the leader's own tablets.** With one node on one core under 25,000 changes/s, ingest's worst lag
  fell from 268 to 50 ms, and the wave's median was still 8 s. They have to go elsewhere.

## Sending a tablet elsewhere

| Option | Why not |
| --- | --- |
| Refuse | The SDK waits a fixed 5 s. |
| Fail the readiness probe | Balancers take seconds to notice, and if all nodes are late, none is left. |
| Redirect | A node does not know its peers' public addresses, and `fetch` drops the token on a redirect to another origin. |
| Proxy to a peer | It keeps the sockets and the packets, which were a third of the leader's load. |
| **Say that the token expires in 20 s** | Chosen. The SDK reconnects at once, as in a drain. It costs the app one more token. |

The others were not built. A tablet carries no count of its referrals, so a node cannot tell a first visit from a fifth.
Referring each with a chance of a half needs no memory, and costs one more connection on average even if every node is
late. There is only one leader, so it can refer nine in ten.

Knowing that the node is late took three attempts, judged on the leader's run below:

| Signal | Referrals | What was wrong |
| --- | --- | --- |
| The age of the download queue | 210, with p99 at 5.1 s | The backlog was in the runtime, among tasks that the barrier had woken. |
| Also a timer's oversleep | 60, with p99 at 1.8 s | A timer's task goes to the worker's own queue, ahead of those woken by other threads. |
| An empty step, sent through both queues | 777, and 2,962 at nine in ten | |

A referral at first came after the barrier, so it waited in the very queue that it was meant to avoid. It now needs only
the token.

## Results

Six cores had to hold the nodes, Postgres and the tablets, so the short node has one core where the fleet's had four.
Old and new builds ran alternately, on a machine with other work. The old one is 79a384c, so the new one also has cheaper
serving and a cheaper row index. Neither refused a tablet in any run.

A leader on one core and a replica on two. 6,667 tablets go to both over 8 s, under 25,000 changes/s:

| | Old | New |
| --- | --- | --- |
| Wave p99, ms | 5,341; 1,786; 3,703 | 643; 1,925; 934 |
| Commit to tablet p99, ms | 2,572; 1,098; 1,901 | 309; 987; 473 |
| The slot's worst lag, ms. Acknowledgements go every 50. | 137; 88; 77 | 57; 61; 59 |
| Referrals | | 659; 2,170; 727 |

```sh
bucketsync-fleet bench --launch 2 --tablets 20000 --shard 0/3 --only wave --night 300 --away-nights 1 --rate 25000 \
  --wave-seconds 8 --steady-seconds 1 --sample 0.002    # --bucketsync names a script that pins each node
```

Two other cases show no clear gain:

| Wave p99, ms | Old | New |
| --- | --- | --- |
| That load with one node, Postgres and the tablets all on the same four cores | 1,737; 2,507 | 3,572 (at twice the load average); 1,630 |
| A replica on one core beside a leader on two. 6,000 tablets with 2.5 kB rows, over 2.7 s. | 2,753; 938; 1,270 | 696; 1,196; 1,262 |
| The same over 4 s | 212 | 358 |

In the first, there is nobody to refer to, and serving gives way to Postgres and the simulator too. In the others, half
of the referred tablets come straight back, since there are only two nodes. On [the fleet](../../measurements/the-fleet-at-full-size.md#again-from-900-machines), the cold wave's
p99 went from 5.2 s to 0.63.
