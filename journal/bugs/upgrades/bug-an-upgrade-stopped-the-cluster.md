# A leader that crashed in mid-upgrade could stop the whole cluster

**Symptom.** One of three voters had been upgraded from 0.4.1. The old leader was killed, and started again with the new program. No commit was published from then on,
and after about 20 s no node was ready. An operator who waits for readiness before upgrading the next node would wait for ever.
It was found by upgrading real processes under writes, in a random order, each by a drain or by `kill -9`.
The sequence alone stopped the cluster in 1 of 2 runs on MySQL and 1 of 11 on MongoDB. On Postgres, 1 run of 11 took a cold start, and went on after 3 s.

**Cause.** The upgraded voter was elected. A new leader writes [the gate](../../decisions/upgrades/one-gate-between-releases.md) once most voters run its release, and it counted the restarted
node, whose calls named that release. But that node was outside Raft, and waited to be admitted. The gate evicted the old voter, so no majority was left to admit anybody.
The test of this sequence started the node only after the election. Its request to join then beat the leader's next look at the releases, which is made every 200 ms.

**Fix.** While a voter of an older release is known, an upgraded one counts only if it answers the leader in Raft. Until then the leader admits voters, with the old one's help.
A cluster of one release elects as before.

**Test.** `a_leader_that_crashes_and_comes_back_upgraded_is_admitted_before_the_older_voter_is_shut_out` keeps the restarted node from calling the leader for a second.
A first version only started that node at once, and passed without the fix, since it won the same race. A second was rescued by a cold start, so the witness is now down.
