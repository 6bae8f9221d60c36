# A restore of both sides: checkpoints went back, and a deploy is undone

The first was found by a long run under random faults, by a model. The second was a known limit, which such a test reproduced.

## Checkpoints went back

Postgres and the node were restored from one cold backup. Buckets got new names and rows ended right, but a tablet's checkpoint went
back, because two cold starts from one record skip the same 16 eras.

No rule of the cluster's own can mend that. Whatever id a start from that backup chooses, the lost history chose by the same rule, and
may have opened more eras since than the clock has moved. A random skip only makes it a matter of chance.

So a node reads the returning tablet's request. If a position is in the current era or a later one, and is past the checkpoint or under
a bucket name that is not ours, the leader opens eras until it is passed, and only then does the stream begin. Tablets are not trusted:
this happens only after a loss, for at most 256 eras past it, and those eras are rationed like any that are requested.

The first such tablet waits for a few commits. One that has no position in the era of its last checkpoint, as with no bucket at all,
shows nothing, and its checkpoint can still go back unless another tablet came first.

Tests: `both_restored::a_tablets_checkpoint_does_not_go_back_whether_or_not_the_lost_changes_were_its_own`, and
`known_issue_the_checkpoint_of_a_tablet_with_no_position_goes_back` for what is left.

## A deploy is undone, and no fix is possible

Stop both sides, and take a snapshot of their disks. In one world they are started again. In the other they are started, a deploy narrows
access, and the snapshot is restored. Every byte that either side can read is then the same in both, as is the first request of a new
tablet. The first world must serve by the stored config, so the second does too.

| Design | Counter-example |
| --- | --- |
| Serve nobody after both sides have restarted, until an operator deploys | Every reboot of a machine that runs both becomes an outage that needs a person, which the manual promises that it does not. |
| The same, but only if the slot is gone too, as after a base backup | A snapshot of the disk has the slot. And a failover while the nodes are down, which needs nobody today, has none. |
| Notice that the data directory was copied, by its inodes | A snapshot of a volume keeps them. |
| Stop when a tablet shows a bucket name of a later config | A new tablet may come first. Any tablet could also stop the cluster with an invented name. |
| Trust the config file over the stored config | It is restored with the machine, and it is what [an old file](../deploys/bug-a-restart-deploys-an-old-file.md) must not do. |

Only a witness outside both backups could tell. Test: `both_restored::known_issue_a_restore_of_both_sides_undoes_a_deploy`.
