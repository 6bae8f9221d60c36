# A young backup passed over an absent archive

**Found by** a model, in the simulation's `--disasters` seeds 710010504 and 711009505. Restored disks started while the archive was away, and lost checkpoints that it held.

## Cause

Voters gave the archive 2 s if the source's record showed most disks to be current. But the record can be as old as the disks. In one seed the leader had been cut off from the source since before
the backup. In the other the record went back too, with no restart. Disks and source then have exactly the bytes of a restart at the moment of the backup, so no rule that reads only those can tell the two apart.

| Option | Verdict |
| --- | --- |
| Upload nothing past the record's mark | The entries are just as lost, and so is a deploy during an outage of the source. |
| Skip the archive only within some seconds of the last mark, and upload past it only later | The same for those seconds, and it misses the second seed. |
| Tell a copied disk by its inodes or change times | A snapshot of the volume keeps both. |
| Note the log's end in shared memory, which no restore takes back | It spares only restarts within one boot and container, and a node would write outside its data directory. |
| **Wait for the archive's answer** | Chosen, and the only one built. The brief allows a delay, and no loss. |

The record still decides when the answer is that nothing can be restored. So intact disks start beside a damaged archive, or a bucket that was emptied, with no operator. An empty folder is no answer, as it may be a mount point.

## Cost

This reverses [an earlier choice](bug-an-absent-archive-undid-a-deploy.md). If most voters restart while the store is away, nobody is served until it is back or the setting is removed, where they lost 2 s.
That is any restart of a single node. It is also enough that the voter with the best log cannot reach the store. A running cluster and a rolling restart never wait.

## A dead branch

Seed 711009505 passes. Seed 710010504 then took another course, and still failed. Its disks and its record go back, with no restart of the source, to a cold start that a later one had lost.
The archive answers, with that later branch. But `ownership::choose` believed such a record, and took the archive for that of a clone at the same address.

The head names the run of the source in which it was written. If that is the present run, no clone wrote it, and the voters now restore it. Asking an operator instead would have been one line, but would stop a plain restart beside a real clone.
`a_dead_branch_yields_to_the_archive_although_its_record_returns_with_no_sign` failed before.

## Tests

`backups_younger_than_the_marks_wait_for_an_absent_archive`, `disks_and_a_record_that_go_back_with_no_sign_wait_for_an_absent_archive` and `a_restart_waits_until_its_archive_is_back_or_the_setting_is_removed` failed before.

Two tests asserted the start without an answer. The last of those above and `intact_disks_start_with_no_operator_once_a_hung_archive_answers` replace them, with
`a_damaged_archive_does_not_hold_up_nodes_that_postgres_vouches_for`.
