# A new member got rows that a shard had made private before she joined

**Seen.** A tester of 0.5.0 made a row private on a shard whose stream lagged behind an import, and then added Ann in the directory. Ann completed a checkpoint with that row. The guarantees listed this order as a limit.

**Cause.** A shard's commits waited for the directory, but nothing made the directory's grants wait for the shards.

**Fix.** A lookup that gains a grant, or loses a denial, stays touched until every other source with a say in those rows is complete as of that moment. [Who waits for a source](../../decisions/several-sources/who-waits-for-a-source.md) has the options.

**Cost.** A new grant takes a round trip through the shards longer. While a shard is down, a user who gains access gets no new data, and so no revocation either. With `tenants` only the tenant's home counts.

**Test.** `a_new_member_waits_for_a_revocation_that_a_shard_has_yet_to_send_under_any_leader`, `a_new_member_gets_no_row_of_a_tenant_whose_new_home_may_have_revoked_it`, and the simulation's `judge/grants.rs`.
