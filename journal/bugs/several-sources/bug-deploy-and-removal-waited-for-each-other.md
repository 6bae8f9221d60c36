# After a restore to before a shard's removal and a deploy, `deploy` and `sources remove` each waited for the other

**Found by** a tester of the fixes that followed 0.5.0, in a random run.

**Cause.** A deploy was refused while `service.yaml` lacked a source, and a removal while a deploy was lost.

**Fix.** A lost deploy may be made again without that source. The [roster](bug-restore-forgets-an-added-shard.md) then has the removal done again.

**Test.** `a_lost_deploy_can_be_made_again_although_a_removed_shard_is_no_longer_listed`.
