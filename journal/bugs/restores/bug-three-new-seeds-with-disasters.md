# Three new seeds with disasters failed

**Found by** 12,600 new seeds of the simulation, at bdc393cc. A model traced them. A seed tells another story once the log's entries change, so run these at that commit.

| Seed | Flags, beside `--disasters` | What the judge said | At fault |
| --- | --- | --- | --- |
| 88302000426 | `--several` | A checkpoint answered a write, and lacks a commit of the shard `s2`. | [The product](bug-old-disks-resumed-on-an-adopted-source.md) |
| 88300001560 | `--tenants` | A tablet's rows of the first source went back from commit 1087 to 907. | The judge |
| 88305000308 | | The cluster has not recovered. | The simulated operator |

## The rows that went back

The directory was restored from commit 1119 to 337, the nodes' log from an archive of the first 8 s, and the operator ran `adopt`. So neither side had commit 907 of the old branch. The judge finds a checkpoint's commit by its rows, and keeps to the old
branch while any of its commits fits. The directory's few rows fitted 907 by chance. They also fitted commit 725 of the adopted branch.

A tablet's rows may now go back if they fit a branch that lacks the tablet's last commit, and the operator has adopted such a branch. Nothing else was excused, and the seed then ran to its end with the source's rows.

## The cluster that did not recover

The voters came from an archive that was older than the cluster's learner, so only the record named that learner. They waited for it, since it might have held more. It had been emptied, and started with only itself in `--peers`.
Postgres had restarted, so the record might have been a copy in another deployment, and neither side may call a node on such a record's word. Both said what they were waiting for, and the learner asked for its `--peers` to be corrected.

That is a refusal which the brief allows. The simulated operator corrected `--peers` only if every voter asked. It now also corrects that of a recorded learner which asks, and for which the voters say that they wait.
`restored_voters_wait_for_an_emptied_learner_that_lists_no_peers_and_both_say_so` has the story.
