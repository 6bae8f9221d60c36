# An older voter that leads again

**Found by** a model, in a test of the upgrade from 0.4.0. It stayed open in 0.4.1, and is fixed in 0.5.0 for every release.

A new leader files some keys otherwise than 0.4.0 did, such as `lower` of `É` under the collation C. If a voter of 0.4.0 then led, it filed each changed row in its own way again. The next new leader compared those tables.

These options were weighed on paper for 0.4.1, and all were turned down:

| Option | Why not |
| --- | --- |
| New voters refuse it their votes | Two old voters of three need none. With one old voter left, the cluster would stop whenever that had the longest log and a new one was down. |
| Write a state that 0.4.0 cannot read | The loss of the only new voter would stop all checkpoints, with no way back |
| File as 0.4.0 did until every voter is upgraded | Every misreading would have to be kept in the code, and served for longer |

The second objection falls if a new leader writes nothing until most voters are new. [One gate between releases](../../decisions/upgrades/one-gate-between-releases.md) does that, and says why votes alone were not enough.

**Tests.** `no_old_voter_leads_after_a_new_one_though_others_are_rolled_back_or_emptied` and `a_new_voter_among_old_ones_reads_nothing_from_the_source` run the real 0.4.1. They replace the known issue's test, which
needed a voter of 0.4.0 beside a new one. That mix is now refused.
