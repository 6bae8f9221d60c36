# Several sources in the simulation and the checker

**The problem.** Reading several sources had only scripted tests. No seed or soak run had a second source, an old primary, or a leader that dies with half of a commit in the log.

## Finding each source's commit

Shards write to the same buckets, so a bucket's rows are the sum of one commit of each.

| Option | Outcome |
| --- | --- |
| Search for a combination of commits whose rows add up | Needs no knowledge of the product, but the search grows with the product of the lags |
| Give each shard its own range of keys | Equal keys on two shards, which need different subkeys, would never be drawn |
| **Read the source's number out of the subkey** | A wrong subkey moves a row to another source's sum, and fails there |

A checkpoint may have a part of a commit. The judge takes the log's word for which buckets that has touched, and checks it from both ends: every other bucket must equal
a whole commit, and no tablet may complete the checkpoint with a touched one.

Many commits have the same rows, so a shard's place is the earliest commit that fits. The order of revocations is then one question: can the directory's rows be those of a
commit no earlier than its last one before that time?

The checker cannot look into subkeys, since it shares no code with the server. There each tenant has a counter row. Views give a tenant's rows the names of the directory's
tables, so the writer, the oracle and the comparison of rows are the same code for both.

## What had to be added to the faults

- Ingest gathers 8 MB of a commit before the log gets any, so no simulated commit was ever open. That size is now an option, and the fake stream can stop inside a commit.
- A failover used to end every connection. Now the old primary may keep them, and take markers and writes of the record.

## What it found

| Finding | Outcome |
| --- | --- |
| A cold start beside an image of a branch that was given up took commits back unasked | [Fixed](../../bugs/restores/bug-a-backup-of-a-given-up-branch-needed-no-adopt.md) |
| A table that is copied from an old primary makes its successor wait for `adopt` | Right: the snapshot ends past the fork, and nothing shows that only markers lie between. The judge counts it as a cause. |
| `status` goes on showing a shard's refusal while the first source is refused too, and `adopt` for that shard then does nothing | The simulated operator attends to the first source first |
| Two breaches by a cold start | The judge's. One start had written to an old primary, where the judge did not look. The other revived a deposed leader's entry, which confirmed an incarnation that nobody serves. |

## Two scripted runs that had failed with no known cause

- `disks_from_a_dead_branch_give_way_to_the_archive` counts the cold starts that were held to the archive. If the record changed in the very tick of the first election, the audit made its demand
  twice, and both were counted. Each incarnation now counts once.
- `a_replica_leaves_a_feeder_whose_link_is_full_but_stays_if_its_own_is` failed in at least 9 of 80 other clusters. With batches of 4 kB the slow feeder fell 60 entries behind, and the other voter kept
  only 128 kB of log, so it could not feed the replica. With the product's own retention, none of the 80 fails, and the run now uses that.
