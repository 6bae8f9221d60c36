# Following "Move to another server" confirmed writes that the nodes had not read

**Found by** a tester of 0.5.0.

**How it showed.** After step 2 the app wrote to the new server, while the leader still wrote its markers to the old one. An upload was confirmed, and the edit left the tablet until `adopt`.

**Cause.** The steps never fenced the old server. The nodes cannot know of a server that `uri` does not name.

**Fix.** Step 2 makes the old server read-only first, and write checkpoints are then refused. That was the tester's control. No test runs those steps.
