# Which node is this?

## The problem

A node found its name by calling each of `--peers` until it reached itself. That trusts DNS and addresses at the one moment when
they are most likely to be wrong, just after a pod has moved.

- With DNS late, a restarted voter reached nobody under its name, became a read replica and reported ready. The rolling restart
  went on to the next voter, and the cluster was down for 26 s.
- With a reused address, two processes took one name.
- With addresses swapped, a leader's call to a follower reached the leader itself.

## Options

| Option | Outcome |
| --- | --- |
| Require `--advertise` | Breaks released command lines, and two pods can still be given the same one. Offered, not required. |
| Match the machine's hostname with the first label of a name | Right in a StatefulSet and a guess anywhere else. Not built. |
| A random id on each disk, as the member's identity | An emptied disk would be a new member, and "the same command line replaces a node" would need a change of voters. |
| Store the name, and trust it outright | A copied data directory gives two processes one name, which the released code did not. |
| **Store the name, say whom each call is for, and shut out earlier processes** | Chosen. |

## What storing cannot do

An empty node at a dead voter's address looks exactly like that voter with a new disk, which must be let in with no command. So
it will sometimes take the name, and the real voter will come back. Both then run as that voter, and both have connections.

Our first thought was that admission covers this, since it already assumes that a voter has forgotten everything. It does not. It
also assumes that the earlier process is *gone*. Here the leader and the new process can commit, while the third voter, whose
connection still leads to the earlier process, is elected with that one's vote.

The fix is a fencing token. We considered writing the process id into the admission's log entry, which needs a new kind of entry
and must survive trimming and copies. It is enough to keep it in memory. The leader notes the process before it writes the entry,
and every Raft call carries the whole table, at most a few hundred bytes. So whoever has the entry has the table. A node that
restarts loses its table, but is given the leader's with its own admission. Tables merge by taking the later holder of each name,
so the order in which calls arrive does not matter. `names.rs` has the scenario as a test.

The roster rests on that argument and that test. The model checker has one process to a name.

## Keeping the right node under each name

With safety settled, the rest only avoids waste.

- **A settled replica refuses voters' names.** It is settled once it has heard other processes answer to all of them. An empty node
  that starts while a voter is silent cannot tell, so it follows as a replica and stays free to take the name.
- **A voter calls its own name every two seconds,** on a new connection, and steps down if another process answers.
- **It then refuses its old connections.** Otherwise peers would keep talking to it over connections that DNS no longer leads to, and the
  real voter would never find itself. Refusing the *name* was our first idea, and wrong: the real voter can be the displaced one, while
  DNS is late, and must still answer when the name comes back.
- **A name that leads to a node for two minutes moves there.** An operator may have pointed it there on purpose, which used to work.

## What remains

Without `--advertise`, a voter whose disk is emptied *and* whose name is late is a ready read replica until the name arrives. A rolling
restart that discards disks should use the flag.

## Connections that outlive DNS

Random faults on real processes later hung a cold start for good. An emptied voter came back at another's old address, and answered to both
names. DNS was then corrected, but every connection was still open, and only a voter in Raft checked its own name. A node without a leader now
dials its own name again every two seconds, and any two voters' names that lead to one process. Dialling every name again would have cost a
handshake each time, which a lossy link may never finish.
