# A restore of both sides passed for a reboot

**Found by** models, in tests of restores. The manual admitted it.

**How it showed.** Postgres and the nodes were restored to before a deploy that had narrowed access, and the wider config was served again. Restored to before a
change of voters, a former voter served beside the real cluster, which was cut off.

**Cause.** [We had held](bug-what-a-cold-start-cannot-know.md#a-second-cluster) that such a restore has the bytes of a reboot. That is true only of disk images. A base
backup leaves out `pg_replslot`, and a timeline's history says whether it began at a recovery target.

| Wait for an operator at a cold start, if Postgres | Verdict |
| --- | --- |
| Has restarted | Every power cut would need a person. |
| Has restarted and lacks our slot | So would a power cut under Patroni, which promotes, and a single node that restarts with its standby's address. |
| Lacks commits that the log has | It misses a backup of Postgres that is younger than that of the disks. |
| **Has restarted and lacks our slot, other than by a promotion or an upgrade** | Chosen. |

**Fix.** The leader then notes a lost deploy of unknown text, and the existing wait for a lost deploy does the rest. With an archive it does not, since the cold start has
read that. A former voter waits likewise, so only one cluster serves.

**Cost.** One `deploy`, if Postgres alone is restored while the nodes are down, or if it restarts and the slot is dropped meanwhile.

**What is left.** Disk images have a reboot's bytes, and a backup that is promoted with no target has a failover's. MySQL and MongoDB keep nothing for us that a
backup leaves out. `known_issue_a_restore_of_both_sides_undoes_a_deploy` and `known_issue_a_former_voter_starts_a_second_cluster_…` stay for those.

**Tests.** `a_restore_of_both_sides_from_a_base_backup_undoes_no_deploy`, `a_restore_of_both_sides_to_a_point_in_time_undoes_no_deploy` and
`a_failover_while_the_node_is_down_needs_no_operator`.

## Four gaps in that fix

A model found them by restoring real clusters.

| Gap | Outcome |
| --- | --- |
| Empty disks have no slot of their own to miss. | Fixed. The record names the last history and its timeline, so the same test is made of that one's slot. |
| The wait was only in the log, so a second restore of the disks ended it. | Fixed. The unknown deploy goes into the record, like any other. |
| A dump, and then `adopt`. | Left. A planned move has the same bytes, and already takes an operator's word. |
| Disks of 0.4.0, beside a `file://` archive that is not mounted. | Open. Those disks have no note that the archive ever held anything. |

`teardown` drops the slot too, so a new cluster after it and a restart would have waited. The record's owner cannot tell, since the new cluster has claimed that by then.
Zeroing the server's start time would put old disks in doubt for nothing. The first fix had `teardown` name its history in the record, and took any other history to have a slot.
A model broke that both ways: a first start that never got its slot asked for a deploy, and a history that went on after a teardown was never guarded again. So the record now says when a slot
has been made, and when it was torn down. A record that 0.4.0 last wrote says neither, and guards no empty disks. A new prefix no longer counts as a missing slot.

`a_restore_of_postgres_beside_empty_disks_undoes_no_deploy` and the base backup's test both failed before. `empty_disks_need_no_operator_after_a_restart…` guards the other side.
