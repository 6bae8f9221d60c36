# Who goes first on a full node

## The problem

When a zone is lost at the peak, its tablets were back in 26 to 35 s behind a sound balancer. By a rough count they could be back in 12, if they were served first.
[On one machine](../../measurements/a-lost-zone-on-one-machine.md), a reconnect waited in two queues, and in both behind cold tablets that cost twice as much and had waited less.

## What was built

| Change | Why |
| --- | --- |
| A tablet's place counts from its connection, not from its request | The gate finishes some handshakes out of order, and a tablet that had waited seconds for one then went to the back of the queue for sessions. |
| A reconnect is dated by its newest op | A node cannot know when a tablet first tried. But an op that was published 8 s ago shows that the tablet had a stream then, on whichever node. The node keeps 30 s of its own checkpoints' times, and no client changes. |
| A reconnect is referred only to peers with room, or by a node that is closed | A referral costs a third of a cold tablet, which is most of a reconnect. |
| `/probes/room` fails once the waiting handshakes would fill the node, however long its peers' queues are | A node at its limit on sockets closed connections unanswered while it still passed. That cost up to 1,100 tablets a retry wait. |

## Freshness against arrivals

A full node can hold live updates back, so that later changes share their packets. It was built three ways. These are single runs on the fleet, and only these summaries of them were kept.
They also had the new order, [the new balancer](../operating/a-balancer-in-a-herd.md), and no limit from the link's delay.

| The longest hold | 30 s wave: p99, s | Commit p99, s | Finished a second | Lost zone: back, p99 | The others | Commit p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 s | 5.1 | 0.66 | 8,950 | | | |
| 1.25 s, as in 0.5.0 | 4.5 | 1.4 | 9,290 | 21.0 | 12.4 | 1.8 |
| **1.5 s,** and from a smaller share of the work | 2.9 | 1.7 | 9,440 | 19.3 | 9.1 | 1.9 |
| 5 s (c50957e9) | 3.6 | 3.7 | 9,370 | 17.8 | 8.3 | 4.7 |

The last two also moved no waiting tablet, so the hold's own gain is less than the table suggests.

We chose 1.5 s. It is the longest that keeps the promise of about 2 s, and the main job's number is the wave's. **So the target of 0.5 s from commit to tablet is given up on a full node.** Even the shortest hold missed it,
and nearly doubled the wave's p99. A hold of 5 s bought little, since a tablet gets only 0.45 updates a second, and few of them share a packet.

## Moving tablets that wait

A tablet that is referred after waiting joins the back of another queue, which was 2 to 10 s of the slowest tablets' wait. So we tried never moving one (a3cbd29b). `zone --fault freeze` took turns on a quiet machine:

| p99, s | Moving | Never moving |
| --- | --- | --- |
| The lost zone's tablets | 21.0; 15.7; 79 | 20.8; 34.6; 26.2 |
| The others | 13.6; 8.7; 66 | 10.9; 27.5; 25.7 |
| Commit to tablet | 2.1; 1.8; 35 | 2.6; 13.8; 4.5 |
| The time for which the host withheld the cores, s | 1; 2; 794 | 2; 265; 265 |

The host spoiled three of the six runs, and the others show no gain. Without moves, the slowest tablets just waited on the slowest node. Moves stay, since a balancer that picks at random needs them:
in the model of overload/simulation.rs, moving only to idle peers finished too few tablets. Each run compared 1.4 million rows with Postgres, and none differed.

## A delay that is not the link's

In the first run on the fleet, one slow node all but stopped its downloads for 20 s. Its packets queued for a processor, and it took that for a full link. **We guessed that this was the main loss, and it was not:** the other nodes did not do it.

| Option | Result |
| --- | --- |
| Ignore the delay whenever the CPU is short | Rejected by argument. A node can lack both. |
| Ignore it while the CPU is short and downloads are under half of a rate that the link has carried | A tester [slowed the link](../../bugs/load/bug-a-link-that-slowed-got-no-limit.md), and commits took 20 s. |
| **The same, until a queue has stood for 2 s** | Chosen |

## What else failed

- **Another thread for downloads** once their reads left a tenth of a core unused (52b54a45). It was never timed alone before the fleet's main series, where commits took 2.5 s at p99 against 1.6 on 0.5.0. **We blamed the longer hold, and were wrong:**
  with 0.5.0's hold they still took 2.2 s, and with the long hold and no such thread 1.9. It was removed.
- **Comparing a node only with those that are still open** (bfa34068). A node fails its probe only while 45% of all tablets reach quicker peers, so the slowest passes again once the quick ones are full.
  We took that for the cause of its tail, and merged the change after it won three pairs of four on the fleet. It then lost [the next three](../../measurements/the-fleet-of-0-5-1.md#switches), and was removed.
- **Another way of counting waiting handshakes in a node's wait.** The model then made 0.21 referrals a tablet.
- **A head start of up to 30 s.** It let reconnects in a loop [starve other tablets](../../bugs/load/bug-reconnects-starved-returning-tablets.md). It is now 10 s.

## Not tried

- **Turning a tablet away before its handshake.** Nothing can be said to a client there, and a closed connection costs it 5 s. The probe does this job, one step earlier.
- **Telling a reconnect by its TLS ticket,** so that it passes the queue for handshakes too. That queue is now most of the slowest reconnects' wait: 4 to 13 s in the runs above.

[The fleet of 0.5.1](../../measurements/the-fleet-of-0-5-1.md) has the result of all the changes together.
