# A runtime for each simulated node

## The problem

Fencing fails only when several rare things meet: a deposed leader, a lost disk, a replica one entry ahead. Tests on real
sockets cannot aim that finely or repeat what they hit. All 25 of them passed on their first run, on code that had the
bugs listed below.

## Options

| Option | Why not, or why |
| --- | --- |
| turmoil | Not tried. We needed a paused process, drifting clocks and a power cut in the middle of our own file operations, so most of the harness would have been ours anyway. |
| One paused tokio runtime for all nodes | Not tried. Killing a node must stop the tasks that openraft spawns, and all nodes would share one clock. |
| **One paused runtime for each node, stepped 4 ms at a time** | A kill drops it, a pause skips its steps, and drift is a different step. |

A seed costs about 0.6 CPU seconds in a release build, for about 35 simulated seconds.

## Making it repeat

Two things were random that I had not expected to be.

- tokio's `watch` wakes receivers in an order drawn from the runtime's own generator. Seeding that needs `tokio_unstable`.
- A runtime that is dropped cancels its tasks in an order that seems to follow their ids, which count up across the whole
  process. Sockets then closed in another order and drew other delays. A seed repeated in a fresh process, but not as the second run in one.
  Each socket now has its own dice, and a test compares runs made both ways.

## What it found

| Bug | How often |
| --- | --- |
| A sole voter gave up the lead after 1.5 s | 21 seeds of the first 100 |
| A removed voter looked electable, so nobody stood down for a cold start | 1 of 400 |
| A voter rolled back past a change of voters could not name the leader to copy from | 1 of 1,500 |
| A learner looked electable, so a sole voter with a damaged log waited in silence | 1 of about 6,500 |
| **A replica skipped an entry after a cold start from a deposed leader's log** | 1 of about 6,500 |
| A sole voter that was replaced and then emptied founded a second cluster, as the leader no longer called it | 1 of 12,000 |

The last came from a run of 10,000 seeds whose other 9,999 passed: 71,000 leaderships, 44,000 incarnations, 43,000 copies and 5.1
million checkpoints compared with the source, in ten minutes on 22 threads.

A second run of 10,000, on later code, also failed once, by never recovering. One of two voters was emptied and the other
damaged. The damaged one had an older `--peers`, which left it out, so it waited for the other to found a cluster, while the
other waited for an operator to empty a node that it did not name. Now a voter's data counts whatever `--peers` says, and
the message names its holder. With that, the failing seed passed, and so did all 10,000.
That went too far: in seed 1001684 a node said "no voter has a usable log", for which the manual advises recovering or emptying
the voters, while the only voter was merely out of reach. It now waits for silent voters first.

One more failure was the harness's own: it powered on voters that its operator had declared lost, in the middle of the recovery,
and got two clusters. The manual now says that they must stay off until it is done.

Two seeds of a later 1,400 also got two clusters, which the cluster alone cannot prevent. A node was emptied, had a stale `--peers` that
listed only itself, and was cut off from the real voters. [Postgres now does](../restores/a-second-cluster.md), and the harness's operator now keeps
`--peers` current after every change, where it had missed changes whose command failed or ended during another fault.

## What it would miss

Each bug here was planted alone, and run on seeds from 0.

| Planted bug | Seeds that failed |
| --- | --- |
| The leader appends before it has applied earlier entries | 163 of 200 |
| A barrier trusts the leader's commit index unconfirmed | 76 of 200 |
| No fsync of the log; none of its directory | 32 of 200; 14 of 200 |
| A cold start takes any log, not the most advanced | 24 of 200 |
| A machine that has diverged is kept | 22 of 200 |
| A damaged or half-imported machine is not marked on disk | 15 of 200 |
| The log is trimmed past what the machine has flushed | 11 of 200 |
| A refused append is skipped | 8 of 200 |
| A barrier ignores the incarnation | 1 of 200 |
| A restarted voter votes for any log | 2 of 200, then 8 of 400 |
| A voter is admitted without a commit | 0 of 200, then 11 of 400 |
| Lineages are compared by index alone | 5 of 300 |
| Barriers rely on the leader's lease | 0 of 400 |
| A restarted voter among five does not wait for its old vote to expire | 0 of 400 |

Independent random faults almost never tested admission, the heart of the design. The second figures came after adding
faults with several timed steps, such as giving a leader that has just been deposed the company of a voter that has forgotten
it. The last two rows are gaps: those two safeguards rest on argument alone.
[The model](checking-the-recovery-model.md) has since shown that the expiry of votes was never needed.

## The witness, the store and the row index

The simulation later got the witness, and the real store and row index on a simulated disk. Their faults strike on a schedule
of their own, from a second generator, so that older seeds still draw the same kinds of fault. A seed's story still changes
with the code, so "an emptied founder" became a fault of its own and does not rest on the three seeds that first showed it.

Blocking work runs in one go, so power never failed inside a flush. A fault now lets the disk fail after a random number of
operations and cuts the power at once. That happened 249 times in 300 seeds.

| Found | Seeds |
| --- | --- |
| An emptied node with a stale `--peers` waited for voters that it never called. It now calls those that the record names. | 3 of 400 |
| Every disk was emptied just after a change of voters, and nobody could found a cluster, as the record named other voters | 1 of 400 |
| A row index that had met a full disk refused every later import, and the node retried for ever | 5 of 1,000 |
| The same on the sender. With no quorum nothing was applied, so nothing noticed. | 1 of 500 |
| A leader that had written its own removal kept the new voters from a cold start | 1 of about 5,000 |
| A resumed copy kept staged pieces whose sync had failed. They read back well until the next power cut. It now writes them again. | 1 of about 3,500 |
| The same for a truncation, which was not repeated because the size looked right | With the last, 6 of about 10,000 |

My first fix for the third was to flush after a failed import, and stop if that failed. The fourth showed that the fault was not in
the import. The node now polls the index for a failure, as it does the store.

**The judge had to change.** It excused a lost entry only if a majority of the disks were at fault. A cold start by a majority
cannot meet that: one voter is down, and one of the other two was restored. It now also excuses a loss when, at a cold start, one disk is at fault and a
majority are at fault or absent, which is the rule that the model checks. "Absent" is judged from outside, as down, paused, slow or
cut off in the last 2 s, so it errs towards excusing. Asking for an operator still needs a majority at fault.

Two bugs were planted again, to see what the new judge and faults still find.

| Planted bug | Seeds that failed |
| --- | --- |
| A founder ignores the record | 7 of 100, but none of 700097, 1012732 and 1013594, whose stories have changed. A scripted run now has that fault. |
| A cold start ignores how long the logs are | 2 of 100 when the excuse held at any time, and 3 of 100 once it held only at a cold start. A similar bug failed 24 of 200 under the old judge. |

## Making the judge strict again

The judge above was looser than it looked, in three ways.

- Once a majority of *any* nodes were at fault, read replicas included, it excused every loss of anything seen before.
- A voter counted as absent for 2 s after it was down. Cold starts follow restarts, so nearly every voter was absent from nearly all of them.
- It took the number of voters from the record, which the code under test writes.

It now follows the voters from the operator's commands, and condemns a record that names any others. Each cold start gets an excuse
of its own or none, even in a disaster. A voter that accepted the invitation was not absent, and what it had applied must be kept,
even if that was in an earlier process.

| A cold start ignores how long the logs are | Seeds that failed, of the first 200 |
| --- | --- |
| The loose judge, as an independent check measured it | 6 |
| The strict judge | 18 |
| And a power cut beside a lagging voter, as a fault of its own | 19 |
| And that voter is often the one that wins a tie | 22, and 41 of the next 400 |

The figure to match was 24, from a similar bug in the days when a cold start needed every voter.

I expected far more of the new fault. The bug bites only if the laggard has the first name and is back in time, in a cluster that was serving.

The strict judge raised three false alarms in its first 2,500 seeds, all of one kind. A sole voter can found a cluster, lead and be read
within one 4 ms tick, before the judge has looked at the record. Losses are now judged at the end of their tick.
A fourth came from taking any voter that had joined before the first append for invited. Raft's leader admits voters a little earlier
than that, so the judge now compares the admission with the invitation. A fifth was a cluster founded again, with other voters, before it
had ever had a leader. In a sixth run the simulated operator emptied the nodes that asked for help, again and again, but never the one that
their message named.

## Four seeds of 50,000

The strict judge then failed four seeds, each for a loss at a cold start. Two were the product's fault.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4041568 | The product. The best voter was still in Raft, and each of its surveys waited 1.4 s for a paused peer that had been late before. After 3 s the others started without it. | It reads the record before its first survey, and waits for a peer only as long as it has had no leader, or 1 s. A call that fails slowly marks the peer unresponsive, as a timeout did, and the mark outlasts the next call. |
| 4048207 | The product. The record and a disk were rolled back past a cold start, so the next one got the same generation. A voter from the forgotten start then outranked it by term. | A generation is at least the time in milliseconds. |
| 4027576, 4038768 | The judge. A voter's disk filled in the middle of an import, and the judge held it to what its half-replaced machine showed. | Such a voter has nothing to keep. It still counts as sound and present, so a majority must be missing without it. |

I first thought that reading the record earlier would cure the first. The voter then left Raft in time, and spent the gain on its next survey.
Marking the peer cured the seed, but not the scripted run, whose peer is later still: one survey outlasted the 3 s. Hence the limit.
Both product faults have a scripted run that failed before the fix.

Two gaps remain. A survey can still outlast the 3 s on a voter that is already out of Raft, or has long had no leader. And a clock that
is wrong by more than the time between two such cold starts orders them wrongly. Either needs a disk that has lost data, and Postgres supplies what is lost.

A rank that ignores the last entry's index, planted before and after these changes, failed 14 and 17 of the first 400 seeds.

## Three more seeds

After those fixes, 3 of the 50,008 seeds from 5000000 failed. All three were the system's fault, and [are fixed](three-seeds-and-two-gaps.md).

| Seed | The judge says |
| --- | --- |
| 5015442 | A cold start lost an entry that it had no excuse to lose. |
| 5019652 | The voters went from three to two unasked. |
| 5047310 | The voters went from one to two unasked. |

All 20,004 ingest seeds from 300000 pass.
