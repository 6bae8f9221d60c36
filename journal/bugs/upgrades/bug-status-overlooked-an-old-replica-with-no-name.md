# `status` overlooked an old replica with no name

**Found by** a rare failure of `an_old_replica_serves_no_revoked_user_whether_it_was_running_stopped_paused_or_emptied`, on a loaded machine.

**How it showed.** A read replica of 0.4.1 was down during the upgrade, and then started with the old program. It served nobody and said why. But `status` on the upgraded nodes listed no problem, though the manual says that either release names it.

**Cause.** A replica with no `--advertise` learns its name from the first answer of a peer. Past the gate it gets none, so its calls name no caller, and the voters had no name under which to note it.
The test usually passed because other nodes still remembered the name from before the stop, and called it. We first suspected the load. With a pause of 18 s after the stop, or with no other replica, the node was never listed.

| Option | Judgement |
| --- | --- |
| Answer its first call, so that it learns its name | An old node would take the report for that of a cluster which it may join. |
| Call every replica that the voters have on their lists | Each `status` would wait for replicas that are gone, and an emptied node under a new name would still be missed. |
| List it as a member, under its IP address | `erase` and `verify` call every member, and that is no name to call. |
| **A problem that gives its IP address** | Chosen: "a node at 10.0.0.7: its release is too old for this cluster…". |

**Test.** That test now demands this line for the replica that was stopped, before any other nameless node runs. The running and the paused replica must still be named in full.
