# Regression: an upgrade from 0.5.0 that outlasts MongoDB's oplog stops sync until `adopt`

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** docs/mongodb.md: if the oplog rolls over, every collection is compared, and `adopt` is needed only "if the primary has also restarted or changed". Availability only.

**Steps.** Run 0.5.0, stop the node, let the oplog roll over, start main on the same disk. MongoDB runs on throughout.

**Seen** (twice). No checkpoints. `status` says, falsely, "It has restarted or taken over", and asks for `adopt`.

**Cause** (by reading). `is_same_process` (recorder/vetting.rs) needs `Recorded::process`, which f14b268a added and 0.5.0 never wrote. So `Presence::Unknown` objects. An operator who upgrades a cluster that has fallen off its oplog meets this too.

**Controls.** main to main, and 0.5.0 to 0.5.0, go on by themselves. **0.5.0** does not have it.
