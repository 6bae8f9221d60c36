# Past capacity

## The problem

On 20 two-core nodes, a cold wave with no fault destroyed the cluster. Our own run of 5e751ae (300,000 tablets a night behind, capped
disks, every page cache dropped) had 31 elections in 80 s, 1.15 million referrals, 146,000 refusals and 276,000 failed connections. A
minute after the last tablet was due, 124,000 had no checkpoint. Each node's process got 0.75 of its two cores. The rest went to the
network, which on these machines costs about 100 µs a packet.

Each answer to lateness made more work:

| 5e751ae, when late | What it cost |
| --- | --- |
| Referred half of its new tablets | A handshake and a token each, with every other node as late. A handshake is 2 ms with its packets, over a third of a tablet. |
| Refused once its queue was 5 s long | The same handshake again every 5 s |
| Said nothing while a tablet waited | The client gave up at 40 s, and came back at the end of another queue |
| Opened a session only when no download was due | See the next section |
| Enrolled each returning tablet before its first checkpoint | A trip through Postgres and the late leader, with a 2 s limit |

Elections are [another entry's](../cluster/late-or-dead.md) subject. This one is about the client port.

### The replica that left half of its tablets unserved

We explain this from the code, and did not catch it in the act. A connected tablet's update goes to the catch-up threads whenever it has to
read, as after a change of assignments. Such a step was due at once, and an opening ran only when no step was due. On a node that is slow
enough, a few thousand connected tablets keep that queue from ever emptying. The openings then starve, pass 5 s, and everybody else is refused.
Whether a node tips over depends on its speed, which is why others like it finished. The unit test
`no_kind_of_work_waits_for_a_crowd_of_another` now covers every pair of kinds.

## The design

One controller, `overload/controller.rs`, turns a period's measurements into decisions. It reads no clock and does no I/O, so
`overload/tests.rs` runs clusters of it against queues that fill. [docs/overload.md](../../../docs/overload.md) lists what it does.

### Where tablets wait

| Option | Verdict |
| --- | --- |
| In the kernel's queue, before the handshake | Rejected by argument. It holds 4,096 by default. Probes and uploads would wait in it too. And nothing can be said to a client there, so any wait over 40 s is lost. |
| Refuse, and let the SDK's 5 s retry be the queue | That is 5e751ae's collapse. |
| **After the handshake and the token, with keepalives** | Chosen. The handshake is done once, so a queue adds no work but a packet every 20 s. A waiting tablet takes about 15 kB. |

The price is that a herd's handshakes come first in time. In the run at 7.5 times the rated arrivals, the fleet opened 2,200 sessions a second
for the first 8 s, and 4,500 to 6,000 afterwards.

A stream is answered only after 2 s in the queue. Answering at once was simpler, but then no error of a session could have an HTTP status.

A download also waits between its steps, and at first only the wait for an opening was tended. Steps had been ordered so that none waited
long, but equal shares and a limit on bytes make that wait grow with the number of downloads. Such a tablet got no keepalive, and its step
still ran after its token or key had ended: a test received 200 kB of rows after the key was withdrawn. The step now takes the session only
as it begins, so until then the stream can send keepalives or take the session back. Checking the token after the step was the smaller
change, but sends no keepalives, and lines that are withheld from a compressed body leave no way to say goodbye.

### Who goes next

Deadlines were tried on paper and dropped: under lasting overload every old job is overdue, and the order becomes first come, first served.
Fair queueing by tablet gives a bystander one 15,000th of the node. So jobs are sorted into a few classes, which share time equally
(`FairQueue`). A class with one small job is served within a job of each other class, however many those have.

Live updates run on the async runtime, whose queue cannot be reordered. A semaphore does not help: only as many tasks as there are workers
ever reach it, and the rest wait unseen in the runtime's queue. So a session registers a `Ticket` as its waker. A change queues the ticket, and
the task is woken only for its turn. The class is the size of the tablet's last update times the crowd that the change woke. Sizes are
counted in bytes, and not timed, since one preempted write would put a small tablet among the large ones.

### Pacing

The old pacer made a tablet rest after each update, up to 1.5 s. On Fieldline that saves almost nothing. A tablet gets 0.45 updates a second, at
random, so a rest of a second saves 7% of the writes. Holding an update back *before* sending it saves 30%, since the next change may join it.
Only updates for a crowd are held, which are two thirds of Fieldline's, so a bystander keeps its 250 ms.

A keepalive every 20 s was a fifth as many packets as the updates. It now rides in an update's packet if it is due within 7 s.

### Referrals

Nodes tell each other how long a new tablet would wait, by Little's law. The fleet and the simulation each found faults in the rule:

| Rule | What went wrong |
| --- | --- |
| Refer all while the wait has been over twice the peers' for half a second | A sawtooth. In the simulation a slow node's wait swung between 0 and 3 s, and grew. It now caps its queue, tablet by tablet. |
| Any peer that is twice as quick has room | At 7.5 times the arrivals, slow nodes sent tablets to peers that were a minute behind: 0.24 referrals a tablet. Room then also meant a wait under 4 s. |
| Room is a wait under 4 s | Three one-core voters clear a herd of 12,000 in 8 s, so for half of it the leader saw room: 0.12 to 0.21 referrals a tablet in six runs of seven. Room is now a wait under 1 s. |
| A node that refers leaves its handshakes out of the wait that it reports | Three nodes that are each referring see room on the other two, all through a herd: 0.37 referrals a tablet in the simulation, and now under 0.1. We blamed this for a real herd's 0.43, wrongly. That was the next fault. |
| Room is any peer with a short wait | **A second collapse.** We gave a herd to 17 four-core replicas, and left 20 idle nodes in the cluster but out of the balancer. Most peers had room, so each replica referred every tablet until its quota of 12: 2.8 million referrals, and 88,000 tablets unserved after 100 s. Nodes now report their arrivals too, which shows where the balancer sends. Without such proof a node refers 4%, and more as those are seen to land on room. |
| A leader whose other threads are runnable for half of its cores refers and sheds its tablets | On three one-core nodes at 1,000 changes a second, with the log on time, it moved 0.45 tablets for each that came. Runnable time adds up over threads that all wait for one core. Shedding now takes a late log, and so does closing in a small cluster. |
| A node at 97% of its connections refers only while most peers have room | 300,000 tablets fill 17 nodes to 98%. Once half of them had closed, all opened again, and the fullest refused 2,389 tablets. A node now closes at 99%, and stays closed while a tenth of tablets reach room. |
| The leader needs its cores if its other threads run for 35% of them | They ran for 33%, because they were waiting for the other 2%. Time spent runnable counts now. |

### The leader

Referring every tablet was not enough. The handshakes of its twentieth of the wave filled a two-core leader (1.99 cores busy, against 1.45
without them), and a herd's made the whole cluster 5.6 s late.

Failing `/probes/readiness` would spare it those, but Kubernetes would then hold up a rolling restart for a healthy leader. So `/probes/room`
is a second probe, for balancers. With it the worst staleness in a wave fell from 1.4 s to 0.6, which is the measure's own floor. Where the
balancer does not probe, a leader that is late all the same drops handshakes that have waited a second.

### The link

A node is not told its link's speed. It sees queueing delay to its peers, stops downloads until that falls, and takes the bytes that it sent
meanwhile as the speed.

- **A limit on bytes in flight** would clock itself, as TCP does. But 15,000 slow phones hold such a window without filling any link. Not built.
- **Waiting for the delay to fall under 25 ms** used 60% of a 30 Mbit/s link. The delay is a moving average, so each estimate included a second
  of idle link. The simulation had shown 85%, as it had no average. An episode now ends when the delay is a fifth below its peak.
- **Giving up for good on a queue that does not drain** was a trap that the simulation found: one large overshoot looks like somebody else's
  traffic, and then the link stays full. The node now tries again after 40 s.

### What measuring costs

The controller read every thread's times from `/proc` ten times a second, even on an idle node. A count of the process's reads for one returning tablet
showed 8 to 21 on a busy machine, where the store made 1 to 4. It now reads them only after the process has used 20 ms of CPU. The count is then 2.7, but that
was on a quiet machine, so the change's own gain was not isolated. A longer period would have slowed every decision of a busy node.

### Enrolment

A returning tablet with no record of write checkpoints waited up to 2 s for one, so that its first checkpoint could carry the number. That only
saved a moment for the rare device that awaits one. It is now done in the background, eight at a time, and slowly while the node is pressed. With
ingest stalled, such a tablet's wait went from 2 s to 9 ms.

## Results

[The figures](../../measurements/figures-of-earlier-releases.md#past-capacity-before-04) have the last runs. This is how the cold wave on 20 two-core nodes moved. Each line is one run, and
other parts of the system changed between them too, so no line shows one change by itself.

| Build | Wave p50; p99, s | Commit to tablet p99, s | Referrals, thousands | Elections |
| --- | --- | --- | --- | --- |
| 5e751ae | 124,000 tablets unserved | 115 | 1,150 | 31 |
| The first controller | 5.0; 32 | 4.5 | 40 | 0 |
| Crowds' updates held back | 3.7; 28 | 3.4 | 48 | 0 |
| With `/probes/room` | 4.9; 32 | 3.1 | 39 | 0 |
| A cheaper leader, less memory, and merges put off | 3.5; 28 | 1.5 | 50 | 0 |
| The same with `/probes/room` | 5.9; 37 | 1.7 | 31 | 0 |
| Room is a wait under 1 s, without `/probes/room`: the release | 1.8; 24 | 1.5 | 38 | 0 |

The wave's p99 hardly moved, because these nodes have less CPU than the wave needs. A two-core node's process gets 0.85 of a core, and the tunnel the
rest. The queue grows by about 1,200 tablets a second for a minute, and then takes half a minute to clear.

The sweep, the first cold wave on four-core replicas and the second burst and herd there came before jemalloc and the store's adoption of new buckets. The first herd,
leader's death and 30 s wave there, and the run with killed replicas, also came before the rule for nearly full nodes. All runs on four-core replicas had the 4 s rule for room.

| Change, by itself | Before | After |
| --- | --- | --- |
| Referring only to room that the balancer uses, with idle nodes outside it | 9.4 referrals a tablet, and 88,000 unserved | 0.37, and all served, on a smaller cluster with more arrivals than it can bear |
| Closing at 99% of connections, while a tenth of tablets find room | 2,389 refusals in a cold wave | None in three. A herd on the same 17 nodes, one of them very slow, still had 920. |
| A late leader puts off merges | 20 s behind at worst in a burst, and 31 s to catch up | 15 s, and 25 s, though with another machine leading |
| Room is under 1 s, not 4 | The herd of three voters stayed under 0.1 referrals a tablet in one run of seven | In seven of nine |

**The herd's last referrals are to real room.** In a trace, the two followers finish while the leader's tablets still have 3 to 6 s to wait. Whether those move
depends on where their two-second check falls. Moving them only for a gain of 2 s passed three runs of six, which is no better, and took the simulated mixed cluster
under 0.9 of its capacity. It was not kept.

**The very slow machine** was replaced before the last three runs on four-core replicas. With it the herd's p99 was 27.8 s, and without it 19.3.

**Unrelated tablets' waits in two scenarios were the benchmark's.** In `hot-row` the bystander subscribed by default to the 200,000 rows, and its download was
counted as a wait: 792 ms, and 19 without it. In `many-subscriptions` the tablets' own threads delayed the beats.

### The checker, past capacity

Five two-core nodes with capped disks took three herds of 60,000 fresh tablets in 3 s, under 5,000 changes a second. Meanwhile they had four power losses (two voters
at once among them), a kill, two pauses, three partitions and a cut from Postgres. The checker judged 56,221 checkpoints, 9.2 million rows and 4,556 cut downloads, and found
no broken promise. Every tablet of each herd finished, and 1.9 million of their rows matched Postgres.

Its first run judged nothing: it signed with HS256, and the key that its manual names had become an ES256 one.

### Left

- A herd on four-core replicas has a p99 of 19 s, against 12. They finish 14,700 tablets a second, and 12 s needs about 18,000.
- Commits take up to 4.5 s at p99 in that herd, while the log is only 1 s late. We did not find where the rest goes.
- Three times the fleet was not run.
