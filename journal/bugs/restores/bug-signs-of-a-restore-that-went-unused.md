# Signs of a restore that went unused

**Found by** a model, in tests of real processes. Each time the source and the disks were restored, the sign of it was there, and yet the earlier sync config was served, and a revoked user got rows.
[The guard](bug-a-restore-of-both-sides-passed-for-a-reboot.md) should have waited for a deploy.

| The sign was missed | Because | Now | Test |
| --- | --- | --- | --- |
| Beside another cluster's archive | The `archive` setting alone turned the guard off | The cold start notes in the record that it found none of its log there, so any leader knows. | `the_archive_of_a_later_cluster_does_not_vouch_for_a_restored_postgres` |
| With disks from before a failover or a new slot prefix | That explained the missing slot | If the record is later than the log, its timeline and its slot count. | `disks_from_before_a_failover_do_not_hide_a_later_restore_of_postgres` |

For the first, guarding only founders would have been one line, but missed old disks.

The second fix asks for a needless deploy if the cluster dies between two writes just after a failover, and Postgres then restarts.

One was [fixed later](bug-a-restored-prefix-undid-a-deploy.md). If service.yaml is restored to an earlier slot prefix along with the disks, the record under that prefix vouches for them. MongoDB's sign, an oplog that lacks our last change, showed only after
the cold start was planned. That has [its own fix](bug-a-restored-mongodb-asked-for-no-deploy.md).
