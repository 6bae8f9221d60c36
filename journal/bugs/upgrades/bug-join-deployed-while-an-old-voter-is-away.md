# A deploy during an upgrade left a voter of 0.3 serving nobody

## Cause

Two of three voters were upgraded, and the third was stopped. A config that 0.3 can read was deployed. No node answered as 0.3, so its new
stream was joined at ingest. The third came back with its old program. It was ready, `status` had no problem, and every tablet got HTTP 500 from it.

## Options

| Option | Why not |
| --- | --- |
| Join nothing while any node is silent | Long after the upgrade, one stopped node would leave a new stream unjoined for good |
| Store each node's release in the log | A new kind of entry, which 0.3 cannot read |
| Remember each voter's last answer (chosen) | It misses a voter that the leader's process has not heard for a day, and read replicas, which may never return |

## Tests

`revision::tests::a_voter_that_is_away_counts_as_the_release_that_it_last_ran` has the rule. The steps above were run with a build of 0.3.0, before and
after the fix. The test suite has no such build.
