# Commands misread an old node in mid-upgrade

**Found by** a model that ran each command of the new release against a cluster of 0.4.1 with one upgraded replica. The tests of the upgrade had run none but `verify` in that state.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `rollback` failed with "unknown key `nulls`" | It adds `nulls: powersync` to a text of 0.4, and took a version with no revision for such a text. The old leader refuses that key, and needs none. | A new leader names a revision for every version. So a history without one comes from an old leader, and the text is sent as it is. |
| `explain` said that an emptied device "was sent the row as it is now" | An old node does not say whether a checkpoint was a revoked device's, and the missing field was read as no. | It is read as unknown, if an order names the device, in force or undone. |
| `devices revoke` with two clients said only "two nodes run different versions" | The old leader cannot decode the request. It revokes neither, which is right. | The error says to finish the upgrade. |

For the rollback we also thought of sending the plain text first, and adding the setting after a refusal. But a new leader accepts the plain text whenever the config in service names its meaning,
and tablets would then lose rows that the rollback was to bring back.

Sending an old leader one order for each client was turned down too. The second device would be asked for a new token in between, which is what naming both is to prevent.

**Tests.** `commands_through_a_new_replica_work_on_an_old_leader_or_say_what_to_do` and `a_new_node_does_not_say_that_a_device_which_an_old_one_emptied_has_the_row`.
