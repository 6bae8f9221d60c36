# A voter of 0.4.0 that leads again

**Found by** a model, in a test of the upgrade. This is **not fixed**.

A new leader files some keys otherwise than 0.4.0 did, such as `lower` of `É` under the collation C. If a voter of 0.4.0 then leads, it files each changed row in its own way again. The next new leader compares those tables.

| Option | Why not |
| --- | --- |
| New voters refuse it their votes | Two old voters of three need none. With one old voter left, the cluster would stop whenever that had the longest log and a new one was down. |
| Write a state that 0.4.0 cannot read | The loss of the only new voter would stop all checkpoints, with no way back |
| File as 0.4.0 did until every voter is upgraded | Every misreading would have to be kept in the code, and served for longer |

These were weighed on paper. Upgrading the leader last avoids it, unless the lead moves by itself.

Test: `known_issue_a_voter_of_0_4_0_misfiles_a_key_when_it_leads_again`, with `RELEASE`.
