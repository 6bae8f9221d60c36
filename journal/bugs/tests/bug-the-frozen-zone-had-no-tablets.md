# The frozen zone had no tablets

**Found by** a full run of the tests on a busy host. `the_shipped_balancer_cuts_a_frozen_zones_streams…` saw no outage, because none of its 90 tablets was on the leader.

**Cause,** by reading. `zone` had lately given its voters one core each, where they had two. A leader that shares that core with other tests is behind just after its start, and then fails `/probes/room` for 30 s, as designed.
The wave lasts 4 s, so HAProxy sent it all to the others.

**Fix.** `zone` waits until every node has room before the wave, and the tests give the voters two cores again. No assertion changed. The failure was not reproduced, and nobody else has read the change.
