# Checking histories

## The problem

A tablet only adds up the numbers that it is sent, so most ways of being wrong pass its checksum. Comparing rows with
Postgres after a run misses a state that was wrong for a while, and a checkpoint that went back. We wanted to judge
every checkpoint of every tablet, with code that could not share a misreading with the server.

## The choices

These were settled by argument. Only the last option in each row was built.

| Question | Options | Why |
| --- | --- | --- |
| Which commit is a checkpoint? | Search for a prefix that fits; ask the server for its LSN; a counter row that every transaction sets and every tablet syncs | A search is slow and lets a stale state pass as an earlier one. Asking trusts the server. The counter costs concurrency: the checker's transactions are serial, and overlap only with the Fieldline load's. |
| Did a commit happen when the connection broke? | Record it as unknown and let the judge try both; send it again until it is known | Each transaction fails unless the counter reads what it should, so it commits once however often it is sent. The record has no doubt in it. |
| What if a failover loses commits? | A tree of histories; a synchronous standby; treat the loss as one more commit | A synchronous standby would have skipped the hard case. As a commit it took about ten lines of the judge. |
| How do disks, links and clocks fail on one machine? | Mounts, firewall rules and namespaces; a preloaded library | The first needs root, and affects whoever shares the machine. The library's partitions fail connections instead of dropping packets; a paused node stands in for silence. |

The judge also compares its own replay of the transactions with a dump of Postgres, and refuses a record if they differ.

## What it found

| Finding | How it showed | The fix |
| --- | --- | --- |
| Restored disks forgot write checkpoints, and the numbers started over below ones that clients held. A client that waits for a lost number never asks again, and shows nothing new until its next write. | 100, 191 and 25 breaches in the three tests that roll back every copy of the log. Rows and checksums were right throughout. | After a cold start, every client counts as holding a number above all earlier ones. Giving a new number only to tablets with unknown positions would have missed one that was granted its number between two connections. |
| A paused leader kept the slot for 2 s more under load. Told to end, its walsender blocked on sending the farewell to a full socket. | Gaps of 3.1 to 5.4 s for a pause at 25,000 changes/s, against 1.0 to 1.8 s for a kill. At 550 changes/s the socket never filled, and both took about 1 s. | Tell it again on each poll. A second signal ends it. |
| A damaged version file, or a name of a missing file, in the row index stopped the node at every start. | Two of the first three soaks, and the test that damages each kind of file. | Both count as damage, so the node copies a peer. |
| Damage that fjall's background compaction met in the row index failed every write, with no reason given, and the index then opened as if sound. A follower would have stopped again at each start. The daily scrub did not read the index. | By reading, since the fault tests' indexes are too small to be compacted. A unit test then showed it. | A failed write asks the next start for a scrub, and the daily scrub reads the index. |
| A debug build could not start on a torn journal of the row index, because of an assertion in fjall. | The damage test. An earlier panic at the same stage, after `kill -9`, was probably the same; its log was lost. | That crate's debug assertions are off. A release build drops the torn end. |

No run showed a wrong row, a torn transaction, a checkpoint that went back or a checksum mismatch.

## Wrong guesses

- We expected the faults in compaction and resuming, and wrote most of the judge for those. All five were at the edges.
- The judge first refused to complete a checkpoint whose `count` was too low. A planted lost REMOVE was then reported
  only as a low count, and the rows were never compared. A stock client ignores `count`, and now the model does too.
- The rig looked for exited nodes and for ready ones in one loop, so a node that had panicked hid behind another that
  was waiting for it, and showed as a timeout.

## Runs

All on one 32-core machine that was shared, with a load average of about 40 to 200. Release builds, on loopback.

| Random faults | Nodes | Commits | Checkpoints judged | Downloads cut | Broken promises |
| --- | --- | --- | --- | --- | --- |
| 150, seed 4 | 3 voters, 1 replica | 32,267 | 64,588 | 4,736 | 0 |
| 150, seed 5 | 5 voters, 1 replica | 29,955 | 83,598 | 5,261 | 0 |
| 150, seed 3, beside 2,000 Fieldline changes/s | 3 voters, 1 replica | 63,987 | 132,623 | 10,684 | 0 |
| 200, seed 6, beside 2,000 Fieldline changes/s | 3 voters, 1 replica | 30,780 | 55,781 | 4,550 | 0 |
| 100, seed 7, a debug build | 3 voters, 1 replica | 11,577 | 20,908 | 1,825 | 0 |

The first three came before power loss and clock jumps were among the faults, so their seeds now draw others. Two more runs
stopped unjudged, at their 173rd and 96th faults. In each, a node met damage that its row index had been given several
faults before, and exited to be repaired. The second time another voter was down, so the cluster rightly stopped.
`verify` now reads the row index too, and the rig runs it after each damage.

The gap is the longest time in which no tablet got a newer checkpoint although Postgres had a newer commit.

| The leader is | At about 550 changes/s | At 25,000 changes/s, with 1,000 tablets | The same, with a transaction open for 40 to 52 s |
| --- | --- | --- | --- |
| Killed | 0.79 to 1.07 s (10 times) | 0.87, 1.42 and 1.56 s | 3.96 s |
| Paused | 0.87 to 1.00 s (4 times) | 0.96, 1.38 and 1.57 s | 4.26 s |
| Drained | 0.07 to 0.20 s (6 times) | | |

The 0.96 s was followed at once by a second gap of 1.20 s, with one checkpoint between them. The election takes about
0.9 s. The rest is Postgres decoding again from its oldest open transaction. A killed voter took 7 to 16 s to be ready
again at 25,000 changes/s.

One transaction of 5 million inserts with 192-byte notes, after the run above, raised the leader's anonymous memory from
919 to 1,061 MB, and the other nodes' by 82 to 130 MB, sampled about once a second. `verify` then passed. No tablet was
connected; that a transaction is seen whole is tested at 60,000 rows.

With 3,000 readers stalled in downloads of over 10 GB in all, a debug build grew by 191, 248 and 292 MB over three
rounds of overwriting and folding every row.

## On separate machines

Three voters and a replica on four 8-core virtual machines, with Postgres and the load on two more, at 2b07b83. Beside
the checker's own workload ran Fieldline with 10,000 tablets that dropped out and moved.

At 25,000 changes/s, the longest gap was 1.40 and 1.89 s after killing the leader (the first was two gaps with one
checkpoint between), and 1.27 and 1.19 s after pausing it. A power loss of each voter in turn gave 1.39, 1.71 and 0.94 s.
With a source transaction open for 40 s, a kill gave 4.32 s.

Then 214 random faults in ten minutes, at 10,000 changes/s, with folds running. The writer and the Fieldline tablets
ran for the first 560 s, and the checker's workload throughout.

| Fault | Times |
| --- | --- |
| A process killed, counting each of "all at once" | 62 |
| Paused | 29 |
| Power loss | 29 |
| Partition, one-way or both | 26 |
| Back with an old disk | 26 |
| Clock moved by two hours | 22 |
| Back with an empty disk | 11 |
| 20% loss and 100 to 200 ms of delay | 6 |
| Postgres crashed | 3 |

No promise was broken in 60,615 commits, 113,483 completed checkpoints, 17.9 million rows compared, 9,485 cut downloads
and 14,589 write checkpoints. `verify` then found no difference. Faults came about 3 s apart, often before the last had
healed, so gaps over 0.5 s added up to 123 s and the longest was 12 s.

Memory at three times the rated load is not measured, beyond a 30 s burst at four times the write rate.

## After the last fixes

The check was repeated on one machine with new seeds, each run once. Each soak is 100 faults beside 1,000 Fieldline
changes/s, with one read replica. None broke a promise, and `verify` passed after each.

| Commit | Seed | Voters | Commits | Checkpoints judged | Rows compared | Downloads cut |
| --- | --- | --- | --- | --- | --- | --- |
| f67c5b1 | 151801 | 3 | 14,434 | 26,744 | 4,835,491 | 2,197 |
| f67c5b1 | 152501 | 5 | 17,788 | 51,635 | 7,391,876 | 3,821 |
| 2cfe7db | 153601 | 3 | 12,761 | 22,926 | 4,433,764 | 2,124 |

The simulation broke none in 1,500 seeds from 500,000 at f67c5b1 (721,499 checkpoints), nor in 1,500 from 600,000 at
2cfe7db (741,964).

[An exact count](../store/an-exact-count.md) had moved a line's left-out checksums and its tag into its last op. To see whether
the tests guard a tablet that is cut off there, we took each out. Without the checksums, 17 of the 31 tests in the drill's
`random`, `downloads` and `compaction` failed. Without the tag, one did: that a tablet which is cut off every few lines
downloads each row once.

Reading the manual against the judge found limits that [Guarantees](../../../docs/guarantees.md#where-the-promises-end) had
left out, and that the judge allows any reset once folding has begun. A soak's trouble with the store's or the row
index's disk lasts under 1.5 s and may meet no write, so it is the fault tests and the drill that cover those.

## The final check

At 90621bc, in release builds on one shared machine, each run once and with one read replica. The first three soaks had
5 to 11 cores. The last two were starved on purpose, since only a late node refers tablets.

| Seed | Voters | Faults | Fieldline changes/s asked for | Commits | Checkpoints judged | Rows compared | Downloads cut | Referrals |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 175701 | 3 | 200 | 5,000 | 27,700 | 53,747 | 9,644,612 | 4,731 | 0 |
| 175702 | 5 | 250 | 1,000 | 45,546 | 120,311 | 18,624,233 | 9,124 | 0 |
| 180701 | 3 | 150 | 25,000 | 22,822 | 38,156 | 7,855,211 | 3,480 | 0 |
| 174901, two cores | 3 | 40 | 10,000 | 8,994 | 14,457 | 2,791,294 | 1,218 | 3 |
| 174902, one core | 3 | 40 | 2,000 | 9,052 | 19,993 | 3,050,119 | 1,594 | 7 |

None broke a promise, and `verify` passed after each. The 26 fault tests passed in both of two runs. One more soak, seed
174101 on one core at 10,000 changes/s, stopped unjudged at its sixth fault: the standby cancelled the rig's `pg_promote()`
for a conflict with recovery.

| The leader is | Longest gap, seed 175701 | Seed 175702 | Seed 180701 |
| --- | --- | --- | --- |
| Killed | 0.81 to 1.01 s (8 times) | 0.82 to 1.00 s (12) | 0.78 to 1.80 s (9) |
| Paused | 0.85 to 0.98 s (5) | 0.78 to 1.01 s (15) | 0.79 to 1.36 s (8) |
| Out of power | 0.90 and 1.03 s | 0.79 to 0.93 s (9) | 0.86 to 1.56 s (4) |

### What it found

The simulation ran 19,700 seeds, 6,700 from 700,000 and 13,000 from 800,000, and compared 9.5 million checkpoints. Two
seeds failed, and both repeat. The first is [now fixed](../restores/admitting-a-restarted-voter.md#wrong-guesses), and the second [later](../restores/a-majority-and-a-witness.md). The causes come from reading each story against the code.

| Seed | What happened | Cause |
| --- | --- | --- |
| 806478 | A cold start dropped acknowledged entries that two of three voters held. | Two damaged voters were being refilled. The third surveyed them, waited 400 ms for a cut-off replica, and began an incarnation on those stale reports. By then the two had sat again with the tickets that they had kept, and they went on to commit in the old incarnation. At the next cold start, the third's uncommitted mark outranked their entries. |
| 700097 | Two clusters served at once. | A recovery left one voter, whose disk was then emptied. The old voters started again. The emptied node, whose `--peers` named only itself, was cut off, forgot that they had called, and founded a cluster. [The lock in Postgres](../restores/a-second-cluster.md) is there for this, and is not simulated. |

For the second we tried having a blank node remember the voters that it had seen with data, first in memory and then on
disk. Neither changed the outcome, and both were dropped. The node restarts while it is cut off, by our reading on a disk
that has been emptied once more.
An empty disk, a `--peers` that names only itself and no network look exactly like a new cluster.

The first was a bug in the cluster. A cold start catches up with Postgres before it serves, so it should cost tablets a
download and no wrong row, but the seed stops at the breach and does not show that.

The test of one-way cuts asks only that checkpoints go on. Probing every node for 12 s under each such cut showed that a
leader which cannot be called, but can call, stays ready while all the others fail their probes. The manual had said the
opposite. Such a leader now hands over once no peer has asked it for a read point for 3 s. The first version did
so even when its heir needed its vote, and was elected again every 3.8 s.

After those two fixes, at a1fcfa6, a soak of 150 faults on three voters and one of 100 on five judged 110,356 checkpoints and
17.5 million rows, and broke no promise. Two more, of 120 and 80 faults, broke none either. Of 18,500 seeds of the simulation,
three failed, as they had before the fixes: [a wrong message](simulating-the-cluster.md), since mended, and two more second
clusters (1012732 and 1013594).

At 4693ffd, the last change to the code, soaks of 100 and 70 faults judged 61,848 checkpoints and 10.4 million rows, and 8,000
more seeds ran. None broke a promise. The soak's cuts end before a leader would hand over, so only two fault tests cover that.

## After the new store and the cold start by a majority

Debug builds with assertions, on one shared machine with a load average of about 80 to 200. Each soak ran once, with one read
replica. None broke a promise.

| Commit | Seed | Voters | Rounds | Options | Checkpoints judged | Rows compared | Downloads cut |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6c326c2 | 70501 | 3 | 100 | `--fieldline 2000` | 35,080 | 6,627,880 | 2,648 |
| 6c326c2 | 70502 | 3 | 50 | `--together` | 26,203 | 5,227,795 | 2,062 |
| efb1578 | 72201 | 5 | 60 | `--migrations` | 24,405 | 6,296,296 | 1,599 |
| efb1578 | 72202 | 3 | 45 | `--together --fieldline 2000` | 32,323 | 6,052,910 | 2,635 |
| f719a6d | 74501 | 3 | 90 | `--fieldline 2000` | 23,962 | 4,774,729 | 1,910 |
| f719a6d | 74502 | 3 | 40 | `--together --fieldline 1000` | 21,556 | 4,200,393 | 1,834 |
| f719a6d | 74503 | 5 | 50 | `--migrations` | 22,318 | 5,618,172 | 1,290 |

The 35 fault tests passed at efb1578, among them the two that plant bugs in records. The simulation broke no promise in 400 seeds
from 3,000,000 at f719a6d. Nothing here ran on separate machines or at the rated load.

### The upgrade

At f719a6d, on data directories that ad2855b wrote for 2,000 Fieldline tablets. A single node was stopped, and three voters and a
replica were killed. The same saved tablets returned before and after, beside 1% of fresh ones, which account for most of the first row.

| Tablets | Single, before | After | Cluster, before | After |
| --- | --- | --- | --- | --- |
| Up to date | 4.089 MB | 4.093 MB | 4.124 MB | 4.093 MB |
| 5,000 changes behind | 10.701 MB | 10.709 MB | 10.726 MB | 10.716 MB |

None was reset. The checker recorded across each upgrade with no reset allowed, and `verify` passed. The old quick start works on the
new program, with only its ports changed. Its tablet resumed with no data line, and got one PUT after one update.

### What reading the store found

No wrong row and no lost op. Each of these failed a test before its fix.

| Finding | The fix |
| --- | --- |
| `compact` lets go of the compactor between lanes. A move could then carry deleted rows into a lane that had been purged, and `erase` reported success. | No bucket moves meanwhile. Holding the compactor throughout would have stopped ordinary merges too. |
| Each tablet that came and went during a long transaction left its buckets in a list until the next checkpoint. | The list is pruned before it grows. |
| A damaged head of format 2 could overflow a sum. The fuzz test met it by chance. | It is refused. |

One thing is left unmeasured. An import reads every followed bucket's head under the tree's lock, so it would stall a node that
still had many tablets.

### Whether changed tests were as strict

| Change | Verdict |
| --- | --- |
| The sabotage of heads was removed | Its companion could no longer be seen to fail. A flush that records a later log index takes its place. |
| Rows are compressed | Three bounds on disk and writes had silently become two to four times as loose. They now allow for it. |
| `no_repeats` compares with the line's start | As strict: every op must still be unique, and lie between the line's two positions. |
| The simulation's `copy_depth` is 8 | Stricter. It is the real default, where 2^20 was a workaround. |
| The emptied first voter joins | As strict: one founding, the same slot, no reset. |
| The voter that forgot commits allows resets | The design needs it, but nothing then required a cold start to keep what it could. A new test does. |
| An unseen partition is excused | It also excused writes through the parent, which the manual does not. No longer; 48 seeds pass. |
| The simulation excuses a loss at a cold start | Looser, and only partly mended. See below. |

Our first two versions of the new cold-start test passed with a cold start that ignores the logs' lengths, because the voter that had
kept running always coordinated first. It fails on that bug now that both are restarted.

The simulation's excuse now counts only voters, and does not cover what a sound voter that was present had applied. With the same
planted bug, 5 or 6 of 200 seeds fail. With no such excuse 18 do, but 8 fail without the bug too. So it still finds about half of what
it might. Our guess is that a voter which has just restarted counts as absent, and has applied less than its log holds.

## After the work on a wave's cost

A reviewer who had written none of it read the changes as they landed, and then checked the result. Release builds on one shared
machine, with a load average of about 10 to 100. The two tests that plant bugs passed first, so the judge could still fail.

| Commit | Seed | Voters | Rounds | Options | Checkpoints judged | Rows compared | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 430d94c | 160101 | 3 | 25 | `--together --fieldline 1000` | 12,386 | 2,700,754 | Sound |
| 26db54b | 160103 | 3 | 60 | `--together --migrations --fieldline 1000` | 30,811 | 8,650,854 | Sound |
| 3fe6658 | 160104 | 5 | 40 | `--together --fieldline 10000` | 34,138 | 5,621,567 | Sound |
| fe1fb7c | 160105 | 3 | 100 | `--together --fieldline 2000` | 59,182 | 13,217,577 | Sound |
| fe1fb7c | 160106 | 5 | 69 of 80 | `--together --migrations --replicas 2` | None | None | **Hung** |
| 288a2b4 | 160106 | 5 | 80 | The same | 76,120 | 15,274,985 | Sound |
| 288a2b4 | 160107 | 3 | 70 | `--together --fieldline 2000` | 41,337 | 10,192,221 | Sound |
| 288a2b4 | 160108 | 3 | 100 | `--fieldline 5000` | 24,658 | 5,176,299 | Sound |
| 288a2b4 | 160109 | 3 | 60 | `--migrations`, with one voter and the replica on 5e751ae | 11,245 | 3,132,353 | Sound |

The hang came when a voter was emptied and all nodes swapped addresses. [Connections outlived DNS](../cluster/names-and-the-roster.md#connections-that-outlive-dns),
and the cluster never started again. The code at fault was older than these changes, so reading them could not have found it. Our first
guess at a fix, that a recovering node should call its own name, was not enough: the node may have the right name and also answer to
another. Each case now has a fault test that hung without its half of the fix.

For a cluster of two releases, `--server` named a script that starts the older program on every other node.

### The upgrade

At 288a2b4, on directories that the released programs wrote for 2,000 Fieldline tablets. The checker recorded across each upgrade with no
reset allowed. Twenty more tablets held 21,819 rows that did not change, and were compared with Postgres before and after.

| From | How | Checkpoints judged | Ops that those tablets got again | Rows copied again |
| --- | --- | --- | --- | --- |
| ad2855b | One node, stopped | 3,108 | 0 | 0 |
| ad2855b | Three voters and a replica, killed | 5,464 | 0 | 0 |
| 5e751ae | One node, killed | 3,966 | 0 | 0 |
| 5e751ae | Three voters and a replica, killed | 5,802 | 0 | 0 |
| 5e751ae | The same, one at a time under 1,000 changes/s | 26,870 | 0 | 0 |

`verify` passed after each. No bucket was renamed in 40 further upgrades and restarts beside writes that we do not sync, which we had
feared might leave the slot ahead of the log. The quick start of ad2855b ran as written, and no command has lost an option.

**Both upgrades from ad2855b broke `write_checkpoints`,** 6 and 100 times, and we left that. ad2855b sent its floor to clients that had
never asked for a number. Such a client now gets none until it is [enrolled](../write-checkpoints/write-checkpoints-that-nobody-recorded.md). Every breach
that the judge printed was of that kind. No client awaits that number, and mending it would make every such tablet wait for the leader.

### What the checker does not reach

| Part | Check | Result |
| --- | --- | --- |
| TLS records | 14 kinds of OpenSSL client: each cipher in both versions, key updates in a download, padding, split hellos, a retried hello and resumption. Also Node, a handshake sent a byte at a time, and bad first bytes. | All rows came. Renegotiation gets a fatal alert, where rustls sends a warning. |
| Parked writes, shared lookups, every wire | 4,000 tablets over TLS on one core, under 5,000 changes/s, with cuts and stalls | 127,377 checkpoints, and 1,223 tablets compared with Postgres. None was wrong. |
| DDL on partitions | 2,160 random scripts of renames, swaps, truncations, reattachments and passing filters, on Postgres 14, 15 and 18, with the node running, paused or dead | Every tablet equalled Postgres. These ran on debug builds of fe62810 and 3c2c95c. |

The row index's cache starts at 8 million keys, so it was only read. The two commits that split ingest's state were judged by these
runs and by their stored form, and not line by line.
