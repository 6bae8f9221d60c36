# A test wanted progress from one sound voter

**Found by** CI on a busy machine, in `disks::damage_to_the_store_is_repaired_from_a_peer`: "no tablet got tick 10535".

**Cause.** The test's last damage was still unread when it killed the leader. The damaged node won the election, met a page
that failed its CRC 0.2 s later, and gave up its data. So one voter was down and one had lost data. The absent one may alone
hold the last checkpoints, so the two wait for it, as [the manual](../../../docs/cluster.md) says. Both logged that reason. The
test demanded progress, and was wrong.

**Options.**

- Have the two serve: that can lose a published checkpoint.
- Run `voters recover` when asked: the test would have to allow resets.
- Read all damage before the kill: no node would then meet damage as it takes the lead.
- Accept the wait in that state alone. This was chosen.

**The test** still demands progress after the kill, unless the damaged node has logged damage since then, and its `status`
says that it has lost data and waits for the killed leader. The leader is then started, and all must serve with no operator.
The judge allows no loss. The race was seen only that once, and the test does not force it.
