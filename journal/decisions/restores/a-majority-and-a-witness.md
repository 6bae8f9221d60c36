# A majority and a witness start the cluster

## The problem

A restarted voter distrusts its disk, and could rejoin only through a live majority or with *every* voter present. So with one
of three voters down, restarting a second stopped the cluster until an operator came. So did a power cut from which two of three
returned. Nobody expects that of Raft.

A second fault had the same root. A disk that forgets can also forget who the voters are. An emptied node whose `--peers`
listed only itself was "every voter", and founded a second cluster.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Trust the disk after a clean stop | A snapshot of a cleanly stopped disk carries the same mark. It does nothing for a power cut either. |
| Trust a voter that never restarted to speak for the log | It may be the one that lagged. |
| Keep a counter for each voter in Postgres, to detect a restore | A snapshot from after the last increment passes, so every append would have to write there. |
| A lease in Postgres | Safety would rest on clocks, and serving would stop with Postgres. |
| Any majority, with no witness | Fine while the voters never change. After a change, a majority of the *former* voters can start beside the present ones. |
| **Any majority of the voters that Postgres names** | See below. |

The point that I was slow to see is that the witness is not what stops the old incarnation. The majority does: each of its
voters has left Raft, so the others can commit nothing. The witness answers only *which* voters count, and hands out generations.
So a leader needs no Postgres to go on, to be elected or to admit a voter.

To keep the record true, a change of voters has three steps: commit the joint membership, write the new voters to the record, drop
the old ones. At each moment the cluster needs a majority of the voters that the record names.

## The price

- One restored disk and one absent voter can now lose committed entries, where the cluster used to wait. Tablets are
  protected as they were when every disk was restored: a new incarnation, op ids above a ceiling, and a catch-up with Postgres.
  To keep the loss rare, a majority waits 1 s for the rest, and 3 s for a more advanced voter that answers.
- A change of voters needs Postgres, and empty nodes under new names need `teardown` or `voters recover`.
- With no record, every voter is needed, as before.

## What went away

- **The convener's entry.** A cold start used to write an entry before anyone had accepted. If it then came to nothing, that entry
  outranked whatever the old incarnation went on to commit. Now it writes none unless the voters change, and the watermark is the
  coordinator's last entry.
- **Keeping a ticket.** A voter that leaves Raft is simply recovering again. That removed the case in which such a voter held up
  a cold start, and the race of seed 806478 with it.
- **The expiry of votes.** A campaign that got a forgotten vote began before the watermark was written. The majority that
  committed the watermark refuses it. The model agrees, on five voters.

## Time to serve again

The slowest of 8 simulated runs, from a power cut until every running node is ready. The machines that stay down drop packets
rather than refuse calls, which is the slow case. The simulation's catch-up with the source takes almost no time.

| Voters | Fail | First version | Now |
| --- | --- | --- | --- |
| 3 | Both followers; one returns | 3.6 s | 2.3 s |
| 3 | The leader and a follower; the leader returns | 4.8 s | 2.8 s |
| 3 | The same; the follower returns | 3.6 s | 2.0 s |
| 3 | All; two return | 3.5 s | 1.8 s |
| 5 | Three followers; one returns | 7.3 s | 3.5 s |
| 5 | All; three return | not reached | 2.0 s |

On real processes (a debug build, a busy machine, three runs each), from the restart until a tablet had a new commit: 1.3 to 1.5 s when two
of three returned from `kill -9`, 1.2 to 1.4 s for a restart with one voter down, and 1.9 s for an emptied voter with another frozen.

Each survey waited 400 ms for the dead machine, and a cold start takes five or six in a row. A node whose call timed out is now
called in the background. The 7.3 s had a second cause. Two voters coordinated at once, and the loser of the race for the record
took a new nonce, which voided the winner's invitation. Its log had not changed, so it now keeps the nonce.

## Wrong guesses

- I let a node on another *branch* of the lineage keep what both branches had inherited. But its own branch may have committed a
  deposed leader's entries, which the other branch replaced. It now keeps entries only if both inherited the same leader's log.
- I refused any founder whose voters differed from the record's. When every disk was emptied just after a change of voters,
  nobody could start. Trusting that the recorded voters all *reported* empty would need a clock, since they report at different
  times. So the founder begins with a joint membership of the recorded voters and its own, and they must accept like anyone else.
- A coordinator invited no voter that held more than it did. But a leader that had just written its own removal held more,
  and could not coordinate either, so nobody started. The simulation found it once in some 5,000 seeds. The model had not, as it checks only safety.
- A leader that rewrites a missing record also undid `teardown`, a second later. It now does so only if the source holds
  something else of ours.
- The hand-over of a leader that cannot be called counted any caller. A replica's read barriers hid that no voter could get through.
