# `explain` answered from the connections that it still had

**Found by** a tester of 0.5.0, on the status page.

- A device synced on one node, was revoked, and was emptied by another node. Once that node had restarted, `explain` said that the device
  "was sent the row as it is now".
- After 20 connections of a user's other device, `explain` no longer warned that her offline device still held a revoked row.
- The banner was green for a user whose only device was revoked.

**Cause.** A node keeps its connections in memory, and `explain` took what was left for the whole history. It also cut the list to 20 before it
picked each device's latest connection.

**Fix.** The voters' list of devices outlasts restarts, so `explain` goes through that list. If the list has a later checkpoint than any
remembered connection, `explain` says that the device was emptied, or that it does not know. Each node always reports each device's latest
connection. A revoked device is named as such, and `explain` no longer says that no connection has completed a checkpoint, only that none is known to.

A node that is killed loses the last second or so of what it has to report, and plain `erase` empties the list. `explain` cannot know of those connections.

**Tests.** `a_restarted_node_does_not_make_it_forget_that_a_device_was_emptied` and `an_offline_device_is_named_however_often_another_reconnects`.
