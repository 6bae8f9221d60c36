# Telling a late peer from a dead one

## The problem

On twenty two-core nodes, a cold wave with no fault caused 84 elections in 200 s. Three voters behind full 30 Mbit/s links
changed leader and were all unready at once. Reading openraft and our own code showed five causes, each of which turned a
delay into a failure:

| Cause | Effect |
| --- | --- |
| `quorum_loss_probe_interval`: a leader whose last acknowledged heartbeat was *sent* 475 ms ago falls silent for a second | One lost packet on a queued link made the leader cause its own election. We had turned it on for a leader that is heard but cannot hear. |
| Raft's timer sees only heartbeats, and one is in flight at a time | A stall of one TCP connection is silence, though two others deliver. |
| A connection was closed after one silent second | A TLS handshake on a lossy link then took longer than the stall. |
| A barrier round was given up after 750 ms, and a barrier after 3 s | The tablet came back with another handshake, and the node left readiness. |
| A leader that no voter had called for 3 s handed over | Another election. |

## Options

| Option | Why not, or what it gave |
| --- | --- |
| Longer fixed timeouts | Every real failure pays, and some load always exceeds them. |
| Heartbeats over UDP, which no loss can stall | Not built. It needs a second firewall rule, and the next option passed at 35% loss. |
| **Patience that follows each peer's recent delay** | Chosen: 0.5 s plus five times the worst recent delay, from 0.7 to 6 s, halving every 4 s. It is an accrual detector with a peak in place of a distribution, since TCP's stalls come in multiples of a timeout and have no useful variance. |
| BBR on peer connections | Not tried. An unprivileged process may not choose it by default. |

The idea rests on an order of events: a queue fills before it drops, and a starved thread is late before it is absent. A
peer that goes from punctual to 0.7 s of silence cannot be told from a paused one, and is treated as one.

The delays come from two places: keepalives that come late, and the round trips of the calls that spread each node's load.

Raft's timer is off, and `election` triggers a pre-vote when the leader counts as gone. A voter refuses a pre-vote while it
counts the leader as alive. openraft has no call to end a follower's lease, but a handover from the leader to itself does
just that. Reads use the read index, so no safety rests on the lease. A leader that hears no majority now says so in its
calls, instead of falling silent.

A follower that misses two heartbeats asks the leader whether it leads. A dead process refuses at once, which is why a kill
is now noticed sooner than before. The call also covers a leader that has restarted, whose keepalives would otherwise pass
for life.

## Barriers

Replicas ask their feeder, where the question joins that node's next round. With one round at a time, each level would wait
half a round trip of all the levels above it, so rounds overlap. If the feeder has not answered in 0.1 to 0.2 s, the leader
is asked too, so under general overload the leader does what it did before.

## Loads

We meant loads to ride on pulls and heartbeats. But a pull is a long poll behind entries, so it gives no round trip, and a
heartbeat is openraft's to schedule. A call of its own, 20 times a second to the feeder and now and then to another voter,
does both jobs. An older node fails that one call. Ages alone cannot order loads: transit is missing from them, so on a slow
link an echo would keep a dead node's load young for ever. Each carries a count.

The queue at a node's own link is the least excess round trip over its peers. With one peer it could be either end's.

## Results

| | Before | After |
| --- | --- | --- |
| Elections in a cold wave on twenty two-core nodes, one run each | 31 | 0 |
| Three voters behind full links that drop 35% of packets, two runs | The leader changed, and all were unready | No election, no failed probe |
| Leader killed until another leads, 16 simulated clusters | 0.80 to 0.99 s, on real sockets | 0.15 to 0.25 s |
| Leader's power cut, the same | As above | 0.74 to 0.83 s |

The simulation has scripted runs for full links, a leader that is ever shorter of processor time, and nodes that all stand
still together.

## What went wrong

The first version of leaving a late feeder went back through recovery, which surveys every node. In the simulation with all
links full that took seconds, and the replica lost readiness by moving. It now goes straight to the next feeder, and stays
ready. The lateness was at first measured against a survey's report of the leader, which is as old as the survey's slowest
answer, and that is the late feeder's.

Our guess had been that heartbeats queued behind tablets' work. They did not: the cluster has had its own thread, at a
higher priority. Copies did share it, and now have another.

A leader that nobody could call sometimes went on calling itself the leader after its handover had succeeded, and a test on real
processes timed out on that. openraft sends no heartbeats during a handover, the successor could not call it, and we refused its
pre-votes with an error. So it learnt of the new term only if an append happened to be in flight. The simulation had this very fault, but
asked only for a new leader. A refused pre-vote now carries the voter's own vote, whatever the reason. We had suspected the patience
above, which played no part.
