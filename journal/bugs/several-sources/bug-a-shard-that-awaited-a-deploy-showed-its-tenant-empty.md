# A tenant on a shard that awaited a deploy was served with no rows

**Seen.** A tester of 0.5.0 moved a tenant to a new shard that the active config did not fit, and then deployed one that did. The tenant's tablet completed a checkpoint with no rows during the deploy.

**Cause.** A shard counted as a home once any stored config read it. The move ended, and removed the tenant's rows from the active config's buckets, which the new shard did not feed.

**Fix.** Such a move fills the pending config's buckets, and then stays open in the stage `AwaitingDeploy`. A deploy passes that stage, and the move begins again once the shard is served. Keeping the move stuck until then was the first idea. But the deploy would either wait for it for ever, or serve new buckets that lack the tenant and are not touched.

**Cost.** The tenant is copied twice, and its tablets download its rows again.

**Test.** `a_tenant_on_a_shard_that_awaits_a_deploy_is_hidden_until_that_is_active`.
