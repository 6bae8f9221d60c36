# One simulation of the cluster and ingest

**The problem.** A restore is decided by the cluster, which chooses a log, and by ingest, which holds that log against the source. Each was simulated beside a stand-in for the other.
The cluster's leaders wrote made-up batches from a source that never forgot, and its witness was a register in memory. Ingest had a perfect log, and a Postgres that never restarted. So no seed ever ran
the code that decides on `adopt`, on a lost deploy or on reused ids. Every bug there had been found by one test of real processes at a time.

| Option | Outcome |
| --- | --- |
| A third simulation, for restores alone | The least risk, but three worlds to keep, and the stand-ins stay |
| Put the real cluster under ingest's world | That world is one runtime, in which no node can be paused or have its own clock |
| **Put the real ingest and witness on the cluster's nodes** | One world with three mixes of faults. The made-up writer, the register and the model of the log are deleted. |

The witness moved from the program into `crates/ingest/witness`, so that the simulation runs the real one. A seed takes about 2 s of one core in a debug build, and its profile is flat.

## What had to be designed

- **The chain stays.** Each of ingest's entries is wrapped with its id and its parent's, so the judges of the log and all 54 scripted runs carried over. The row index's digest now covers ingest's real keys.
- **Both histories are trees.** A cold start can go on from any entry, so each entry keeps its own replay. A restore begins a new branch of the source's commits. Many commits have the same rows, so
  a checkpoint's place is the earliest matching commit on each branch. One number would have taken a chance match on a lost branch for the truth, and then reported a loss.
- **Tablets are judged in two steps.** The log's buckets must equal a commit, and a tablet must equal its buckets. Matching each tablet with the source directly would have had to repeat the allowances for holds and dropped tables.
- **The witness's connections still fail by themselves.** With one link to the source, a leader that is cut off would commit nothing, and the runs in which the log passes the record's marks would be lost.
- **Each excuse names a fault.** Commits may go back after `adopt`, or if both sides lost them. A config may go back if the source forgot it with no sign. An operator may be asked for only after a loss.

## What it found

| Finding | Outcome |
| --- | --- |
| Before the wait for `adopt` was built, 51 of 300 seeds with disasters took a commit back unasked | With it, 3 of 300 |
| One of those three: [a backup of a branch that was given up](../../bugs/restores/bug-a-backup-of-a-given-up-branch-needed-no-adopt.md) | Fixed |
| The other two: a source is restored on its own timeline, writes past what was read, and fails over before any leader has seen it | Open: `known_issue_a_failover_hides_a_restore_from_nodes_that_were_away` |
| The audit of the archive made no demand of a sole voter that wrote the record and led within one tick, nor of a start that followed an unseen one | The judge is stricter |

The open one has the bytes of a failover that lost nothing: the new timeline begins after our position, and there is no slot to read the last transaction from again. The record shows it only if the
reservations were written since the backup, and a standby that lacks only such a write must need nobody. A refusal that was seen before the failover is forgotten too, since the right standby may be promoted next.

In 600 further seeds, one deploy was undone by a backup from before the first start, beside empty disks, which is just like a first start. The manual now says so, and the judge excuses it.
Another seemed to take back a commit that a write checkpoint had covered, but that commit had changed no row.

Two seeds seemed to give tablets wrong rows. That was the judge: several rows of a table with no key had one id and came at two priorities, and then any of them may show.

## Planted bugs

| Bug | Seeds that fail | Breach |
| --- | --- | --- |
| No wait for `adopt` | 9 of 48 | A commit is taken back unasked |
| Every position counts, whatever the bookmark says | 15 of 48 | A checksum fails |
| Old disks pass over the archive | 6 of 48 | A cold start lacks the archive's entry |
| A cold start ignores the record's ceiling on ids | 0 of 48, and then 21 of 48 in the default mix | Bookmarks covered for it, so a judge of ids was added |
| A promoted standby is always refused | 0 of 48, and 1 of 12 with `--ingest` | An operator is needed without cause |
| Nodes serve before the stream has caught up | 4 of 248 | A tablet's rows go back |
| A deploy that only the record knows of is ignored | 1 of 48 | A deploy is undone |
| A source that seems restored asks for no deploy | 1 of 248 | The same. A scripted run now shows it every time. |

Unless a row says otherwise, these ran with `--disasters`. The judge of needless operators is weak there, since any earlier loss in the run counts as a cause.

The seeds that had once found faults were dropped from the tests. They tell other stories now, and each of their faults has a scripted test.

## What a second reading changed

A reader who wrote none of it compared the joined simulation with the two that it replaced, and found three things weaker. They are mended.

- A run no longer ended with a deploy that had to succeed. It does again, after the cluster has settled.
- A slow witness took at most 600 ms, where it had taken 1,500.
- A deploy could be undone after any restore that left no sign, even beside sound disks. That excuse now also needs a cold start that had a reason to lose entries.

With the slower witness, seed 16 then asked for `adopt` "without cause". Every disk had been lost, a new history had dropped the old one's slot, the old disks had come back, and Postgres had restarted. The server had
restarted without the slot of the history that was reading it, which is the documented sign of a base backup. The judge allowed that only if the server had no slot *at all*, and now goes by the reader's own.
A second reader found the first version of that too wide: it also covered promotions, ingest's own drops and requests for a `deploy`. It no longer does.
Ingest could instead infer from the record that a successor dropped the slot. But a snapshot from before our history, or from another branch, has a stranger's slot too, and a wrong guess takes commits back. So it asks.

Two excuses are still wider than the guarantees. After any loss in the source, the checks of announced checkpoints and of reused ids are waived for the rest of the run, and not only when the disks were restored too.
