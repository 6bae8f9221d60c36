# Changed tests and judges of 0.5.1, read by a second model

A model that had written none of these changes read each against the brief. The verdicts are from reading, unless a run is named. Its own changes, under "Now", have had no second reader.

## The simulation, in 47c2a6da and d78db86f

| Change | Verdict | Now |
| --- | --- | --- |
| A tablet's rows may go back if they fit an adopted branch (88300001560) | Needed, since few rows fit an old commit by chance. But too wide: any commit of a later branch would do, even its first. The older excuse beside it asked only for another branch. | In both, the rows must be of a branch that lacks the tablet's commit, and have every commit that this branch has kept. |
| After `adopt`, a checkpoint must keep all that the adopted branch had kept | Narrower, but less than it claimed. It compared branches, so rows from long before the backup passed. | `Reach::taken_back` begins at the last commit that was kept. That narrows the judges of tenants too. The test is `the_judge_lets_no_commit_go_back_that_the_restored_source_has_kept`. |
| Any earlier `adopt` counts, and not only the last | Within the brief. The operator has given up those commits, and no log has published a later branch. | The same |
| The operator corrects the `--peers` of an emptied learner (88305000308) | Needed: the cluster refuses service and says why. But too wide, since it rested on the cluster's own word. Sound voters could have waited for such a learner after a reboot. | Only after a majority of the voters' disks were at fault |
| `adopt` beside a dropped slot, or after a restarted standby's promotion | Both are narrower than before. | The same |
| `old_disks_do_not_resume…` waits for the new slot, and no longer for the commits to go back | As strict. It still demands one `adopt` and the source's rows. | The same |

## Left unread by [the second pass](the-second-pass-of-0-5-1.md)

| Test | Verdict |
| --- | --- |
| `a_move_costs_no_op…` has buckets by tenant | Needed. The old form waited for a write checkpoint that could pass a write. To withhold it is a delay, which the brief allows, the known issues list and `a_write_checkpoint_beyond_of_user…` demands. The ops are compared as before. |
| `disk_is_shared_between_users…` expects 429 for 413 | As strict. The snapshot is still refused, and one that no node could make still gets 413. |
| `random_keys` | As strict. It passes over only the checkpoints of its two interposed configs, and demands that those have no row of `stock`. |
| The layouts' site | As strict. Its rule for an empty disk is the earlier one again. Its other new line ends a shard's wait at a deploy, and so demands that shard's rows. |
| The cluster's harness sets `oldest_peer` | As strict, now that `this_release_meets_0_4_1_and_nothing_older` tests the default. |
| `is_same` | As before. The exception is for a query that names the one `ZEROFILL` column, and for exactly its four digits. |
| The shards' upgrade has 4,000 rows, and had 20,000 | **Lighter, and not put back.** Its judge is the same, and its commits are still large enough to be packed. But a tenant has 1,000 rows in place of 5,000, so fewer moves will span a restart. The upgrades of one source keep 20,000. The larger form was near the limit of ten minutes, and the reader had no idle machine on which to find out why. |

## Assertions that changed from 42577572 to 2d54ceda

| Test | Verdict |
| --- | --- |
| The hold of live updates is 1,500 ms, and was 1,250 | It follows [a decision](../../decisions/load/who-goes-first-on-a-full-node.md), and the brief allows delays. The values are still exact, at the same places in the new range. |
| `a_starved_node_does_not_blame_a_link…` | Stricter. It holds for 15 periods, and demands a limit by the 25th. |
| The HAProxy tests | **Looser, with no line changed.** They waited for ten answers, which had been more than either backend took to give a node up. `ready` now takes five checks a second apart, and got about three. They now wait for ten of `with_room`'s and six of `ready`'s. |
| The frozen zone has `--hold 2 --speeds 2`, and no `wait_past_fault` | As strict. The flags set new options, and every tablet must still verify a fence that is written after the fault. |
| `a_key_that_may_be_of_other_columns…` keeps its DDL out of the binlog | As strict. Logged, the first form is still held in `a_new_column_in_the_place_of_the_key…`, and the second must keep its ids in `ids_outlast_a_swap…`. |
| The dumps on MongoDB | Stricter. A whole dump beside running nodes must now wait for `adopt`. The old known issue had loaded only one collection, and stays under that name. |
| Three forms of the random comparison | Stricter. A refusal and a known issue must now agree with the source, and an extra row must be refused. |

## New seeds

These ran at 680fad63 with the narrower judge and operator, which the fixed seeds pass too. Each range has 200 seeds, so there are 2,800, and half have disasters. The machine was too busy for more.

| Flags | First seed of each range | Failed |
| --- | --- | --- |
| `--disasters` | 99100000000, 99100010000, 99100100000 | 0 |
| `--disasters --tenants` | 99100002000, 99100006000 | 0 |
| `--disasters --several` | 99100004000, 99100008000 | 0 |
| None | 99100001000, 99100101000 | 0 |
| `--tenants` | 99100007000 | 0 |
| `--several` | 99100011000 | [99100011189](../cluster/bug-a-barrier-waited-for-a-lost-log.md), which passes with the fix |
| `--ingest` | 99100005000 | 0 |
| `--ingest --tenants` | 99100003000 | 0 |
| `--ingest --several` | 99100009000 | 0 |
