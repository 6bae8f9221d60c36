# One gate between releases

## The problem

Two things were wrong with upgrades, and they had one cause: nothing marked the moment at which an upgrade takes effect.

- **A wrong answer.** [A voter of 0.4.0 could lead after a new one](../../bugs/upgrades/bug-a-voter-of-0-4-0-leads-again.md), and file rows in its own way again.
- **Code for each older peer.** Every feature asked for itself whether an old node was about: packed entries, bookmarks, joins, sealed names, revocations, learners, erased names, masks and two store formats.
  Each asked by a survey, which misses a node that is down. That gave [three](../../bugs/upgrades/bug-names-were-sealed-in-mid-upgrade.md) [separate](../../bugs/upgrades/bug-the-end-of-an-upgrade-was-assumed.md) [bugs](../../bugs/upgrades/bug-bookmarks-spend-eras-in-an-upgrade.md), and an old
  replica that served a revoked user. Sixty-five files spoke of an earlier release, and CI ran none.

The rule is now: new code reads what older code stored and sent, and never writes for an older peer.

## Keeping an older voter from leading

The plan was two rules. A voter never votes for a lower revision, and a leader that is newer than most voters does not ingest, and hands over. So once a new leader has filed a row, most voters are new, and no old one can win.
Both are built. But on paper they left these holes, since the voters of 0.4.1 have neither rule, and since "most voters are new" need not stay true:

| After a new leader has ingested | With the two rules alone |
| --- | --- |
| The third voter is still old | It takes the new entries, and serves them as it understands them |
| A new voter's machine is replaced from the old image | It copies the data. Two old voters then elect one of themselves. |
| A new voter's program is rolled back on its disk | The same, with no copy |
| Every disk is lost, and the old image starts | It restores the new leader's archive |
| An old read replica returns | Votes do not concern it |

All five come from old code that holds new data. So the gate is on the data.

| Option | Verdict |
| --- | --- |
| The leader remembers each voter's revision, and sends an old one nothing | After a restart or an election, a leader cannot tell which entries an old voter may have. It must send those of old leaders, or it could not commit during an upgrade. |
| A "least revision" in the log's manifest or beside it | It would have to travel with appends, catch-up, copies and restores, and be taken back with a truncation. |
| A revision in the source's record | The record is optional, and 0.4.1 ignores fields that it does not know. |
| A revision in every entry | A new log format, for a fact that changes once a release |
| **One entry, the gate, with which each new leader begins** | Built. It is a new variant of the entry's payload, so 0.4.1 cannot decode a call that carries it. From 0.5.0 on, a node compares the number. |

A log has no gaps. So an old voter lacks everything from the gate on, and Raft's own rule keeps it from being elected once the gate is committed. Nothing is remembered, and a wrong belief about a peer's revision costs only a stall.
The gate takes the place of the blank entry that a leader committed anyway, so an election takes no more round trips. The other ways to the data are each closed by one check: a node feeds and copies to no older caller, the directory's `lock` names
the revision, and the archive's format rises with it.

## Wrong guesses

**"Never vote for a lower revision" can deadlock.** Take a new voter and an old one, and kill the old leader while the old follower has one entry more. The old one refuses its vote, since its log is longer. The new one refuses too. The third voter comes back,
of either release, and needs a leader to admit it. The other two do not leave Raft for a cold start, since by their logs an election is possible. So the stall does not end "when the next voter is upgraded", if that is the one which was killed. A voter therefore
does vote for an older candidate whose log is ahead of its own. The gate makes that safe. With the exception taken out, `an_older_voter_whose_log_is_ahead_is_elected_when_no_other_can_be` found no leader in 40 s.

**Refusing an old voter's calls does not make it say why.** A voter of 0.4.1 leaves Raft only if it can see that a cold start is possible, so it would sit there with no reason in its `status`. Worse, it would answer heartbeats. A leader
whose one new follower had died would then count as connected, commit nothing, and admit nobody. The roster already makes a process leave Raft when its name is given to another. So the leader gives the name to nobody, at the moment that the voter's next entry is a gate.
The old program then shows the reason that its calls are refused with.

**An old leader's "hand over" may choose the new voter.** If that one gave up the lead whenever it could not ingest, a cluster with one new voter, one old and one restarting would have no leader, and could not admit the third. So it hands over only when the old voters are a
majority without it. Otherwise it leads without ingest: it confirms reads, and admits voters.

**An emptied old voter does not say that it is too old.** The test expected that. With the other old voter it makes a majority, and so it says that it waits for the new voter, "which may alone hold the last checkpoints". That is true too. The new voter's `status` names both.

## What it costs

- With one voter upgraded and the old leader down, no commit is published until that leader is back. Without the rule on votes, the other old voter would have gone on. Upgrading the leader last avoids the stall.
- Between the gate and the upgrade of the last voter, three voters tolerate no further failure.
- A node that has refused old voters looks to them like one that is down. Two voters that are restored to old disks, with the old program, may so start without it, as they would if it were cut off. The record's marks stop them, unless the backup is only seconds old.
- There is no way back but a restore. Before, there was one by accident, on data that the old program could misread.

## What was kept

The converters of stored data: store 2 to 5, row index 2 and paged, log 2, archive 1, devices 1, the source's record and ingest's state. Three flags that 0.4.1 looks for in messages are always sent as true. The doubts in the source's record and a doubted
incarnation in the log keep the encodings that were made to stop 0.3, since stored data has them.

Ingest's own tests had never been told that the upgrade was over, so they ran with no sealed names, unlike any real node. Four compare or count buckets by their parameters, and now ask for plain names. One of them shows that sealing changes a
plan: a note that is shared with 240 crews through 300 folders is stored 240 times with plain names, and 300 times with sealed ones. The recorded digests of ingest's simulation changed too, since it now notes the doubt at each cold start, as real nodes did.

## Tests

`crates/cluster/raft/tests/nodes/releases.rs` mixes two revisions of today's code. Each of the four rules was taken out in turn (the vote, its exception, the wait for most voters, and the gate), and its test failed.

`scripts/test upgrade` runs the real 0.4.1. In one upgrade of three voters and two replicas under the checker, on a machine that was busy with other builds, the longest gap between checkpoints was 0.6 s, and no tablet downloaded a bucket again.
That test first ended by emptying every disk under writes, and then failed its own demand for no downloads: all seven came after that step, from the last writes, which no archive has yet. The step is gone, and the rig still restores the archive.

By hand, a new voter beside two of 0.4.0 was not ready, and said to stop every node. The cluster was then upgraded all at once, and the tablet got its next row.

## Lines

| | Added | Deleted |
| --- | --- | --- |
| Product: the gate, in place of the surveys | 435 | 602 |
| Product: what was written for older peers | 58 | 185 |
| Tests | 437 | 218 |

The product's figures include the unit tests in its files. The estimate had been 900 lines fewer, and it is 294: the estimate counted nothing for the gate. The config language's mark for nodes of 0.3.0 went in another change.
