# Four things that a cold start cannot know

All four were known limits. The second is fixed by [bookmarks](../../decisions/restores/the-tablet-says-which-history-it-is-from.md) unless the nodes' memory is restored too, and the others are open. Independent tests by a model reproduced the first three. The designs below were worked through on
paper. [Starting only on evidence](../../decisions/restores/starting-only-on-evidence.md) later took up the third and the fourth.

## A second cluster

A voter is replaced. Postgres and that voter are restored to before the change, and the real cluster is cut off from both. Both then serve.

All that the former voter can read is as it was after a reboot before the change, when it had to start. So only the real cluster could give way.

| Design | Counter-example |
| --- | --- |
| A cluster serves only under a lease from Postgres | Every outage of Postgres would stop all tablets, and safety would rest on clocks. It is also the right cluster that would stop. |
| Ask an operator whenever Postgres has restarted and the nodes have too | Every reboot of a machine that runs both would need a person. |
| Mark the former voter's disk when it is removed | The restore takes the mark away. |

Each cluster's rows are right for the database that it last read, and a tablet that moves between them downloads everything.

Test: `forgetting::known_issue_a_former_voter_starts_a_second_cluster_if_its_disk_and_the_record_are_restored`.

## A restore that leaves no trace

Postgres comes back from a snapshot of its memory, with the same start time, and the nodes' disks come back with it. Op ids are used again,
checkpoints can go back, and a tablet can keep a wrong row.

| Design | Counter-example |
| --- | --- |
| New names at every cold start | Every restart of a single node would make its whole fleet download everything. |
| Skip a random number of ids, or go by the clock | See [the reboot](bug-a-reboot-renames-every-bucket.md#the-attempt). A snapshot also brings its clock back. |
| Notice that Postgres's clock has jumped | A paused machine looks the same, and the clock may have been set before the nodes start. |
| A [witness bucket](bug-a-reboot-renames-every-bucket.md#the-design-that-held) at every cold start | None found, as long as the nodes start afresh. If their memory is restored too, they draw no new witness. |

Test: `cold_starts::a_restore_that_leaves_no_trace_takes_the_lost_rows_off_a_tablet`. It edits the start time in the record, in place of such a snapshot.

## A majority with a restored disk

An entry is committed on two of three voters. One of them is restored and the other is down, so the cold start lacks it. Postgres supplies the
rows again, and tablets that were ahead download again.

The two that are present have the very disks that a power cut would have left before that entry, with the third gone for good.

| Design | Counter-example |
| --- | --- |
| Wait for every voter | That was [the first design](../../decisions/restores/a-majority-and-a-witness.md). A power cut from which two of three return would be an outage. |
| Wait only if Postgres shows a loss | It shows none for the last second. And the absent voter may never return, so the cluster would stay down to spare a download. |
| Do not count an empty disk | It mends that half, at the same price, and a restored disk still counts. |

Test of what is left: `forgetting::known_issue_a_backup_younger_than_the_marks_loses_what_only_the_absent_voter_holds`.

## A voter that has just taken a copy

The parts of a copy can be a few entries apart, so its receiver cannot lead until it has fetched those. If the other disks are lost in that
moment, the cluster goes on from an older log, with the same recovery as above.

| Design | Counter-example |
| --- | --- |
| Let it lead | One part lacks entries that another has, and no log holds them. The row index and the store would disagree for good. |
| Wait for it | Nobody is left to fetch them from. |
| Send those entries with the copy | It closes one round trip. The import itself, which takes far longer, has the same effect, unless the disk has room for two copies. |

A voter takes a copy only when its own data is of no use, so this is the loss of every good disk.

Test: `step::tests::branches::known_issue_a_voter_cannot_lead_just_after_a_copy`.
