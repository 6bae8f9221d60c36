# A restarted voter must be admitted

This is the first design, in its own words: a *ticket* is now an admission, a *mark* a watermark, *fenced* is recovering, and a
*convener* a coordinator. Admission stands as described. [A later design](a-majority-and-a-witness.md) replaced the cold
start, and did away with the rule that needs a clock and with keeping a ticket.

## The problem

Raft assumes that a disk keeps what it synced. A restored snapshot of a VM, an emptied volume, a log cut at a flipped bit
and a lost fsync all break that, and the node cannot tell. It may have forgotten three things: entries that it
acknowledged, a vote that it cast, and a term that it promised to respect. The starting design said that a restarted voter
stays out of elections until a live quorum has brought it up to its commit index. Working through cases on paper showed that
this is not enough.

## Options

Only the last was built. The others fell to these counter-examples.

| Option | How it fails |
| --- | --- |
| Refuse votes, but accept entries while catching up | The voter has forgotten the new term, so a deposed leader can commit with its help. |
| Stay out until a read index arrives, then catch up to that commit index | With five voters, the leader still counts the voter's forgotten acknowledgement of entry 10 while the commit index is 9. Entry 10 then commits on two real copies. |
| Rejoin under a new node id | Every restart is two changes of membership, and none can be made in a cold start. |
| **Stay out until the leader has committed a new entry without the voter** | See below. |

The new entry, the *mark*, proves that the term is current and lies after all that the voter can have acknowledged. The
voter then follows no older leader, and votes only for a log that has reached the mark. The same rule serves a cold start,
where the most advanced voter writes the mark itself.

## What followed from it

- **Votes are never written to disk.** A restarted voter could not trust one, and its ticket replaces it. An election
  costs no fsync.
- **All log damage is one case.** A torn tail and a flipped bit both cut the log at the first bad record, which is a
  rollback. There is no code that tells them apart.
- **A cold start is a new Raft group.** Terms and indexes can repeat after a rollback, so every message names its
  incarnation, and each node keeps the list of incarnations, with the last entry that each inherited. A node keeps only
  what that entry covers. That one comparison also handles a replica that is ahead of rolled-back voters, and voters that return after a recovery.
- **One rule needs a clock.** With five voters, a candidate can hold a forgotten vote and still be outside the majority that
  commits the mark. So votes expire after 0.5 s, and a voter among more than three waits 1 s before it asks for a ticket.

## The price

With one of three voters down, restarting a second stops the cluster, where plain Raft would go on. A restart costs little
otherwise: 101 to 127 ms from start to in touch, over ten restarts with a machine that keeps nothing.

## Wrong guesses

- I first recorded only the index at which an incarnation began, reasoning that below it Raft's guarantees held. They do not.
  A deposed leader had uncommitted entries up to 275. Its successor committed its own at 270, a replica applied it, and then
  both other voters lost their disks. The cold start revived the deposed leader's entries, and the replica, whose log was short
  enough to look sound, skipped one of them. The simulation found this once in about 6,500 seeds. Terms are now compared too.
- I took a sole voter to need no company. But a node whose `--peers` lists only itself may have been emptied after the
  cluster grew, and it would at once found a second cluster. It now listens for 1 s, in which the leader's calls reveal the
  others. If it is also cut off, nothing can save it, so the manual says to update `--peers`.
- I first let a seated voter decide that an election was still possible from the tickets alone. A removed voter, with a stale
  membership and a short log, then looked electable for ever, and nobody stood down for the cold start. The simulation
  found it in one seed of 400.
- I let a voter that had left its seat without restarting keep its ticket, and report itself fenced meanwhile. But a convener
  takes "fenced" as a promise that the old incarnation is over, and such a voter could sit again a moment later. Two of them did,
  and committed entries that the convener's mark later outranked. The simulation found it once in a run of 19,700 seeds
  (806478). A voter now says "fenced" only after giving its ticket up, which it does once it has heard from every voter and
  none is seated, or has found a leader that it must ask for a new one.
