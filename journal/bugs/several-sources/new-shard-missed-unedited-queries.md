# A shard that had waited for a deploy was left out of the unedited queries

**Found by** a tester of 0.5.0, a model.

**How it showed.** After `same_shard` was deployed for a second shard, the joined query had its rows. A plain query on the same table never got those that the
shard already had.

**Cause.** The plain query kept its buckets, which the active config filled until the switch, without the shard. Nothing copied the table afterwards.

**Fix.** [Buckets are kept only where the same sources feed them](../../decisions/deploys/same-sources-same-buckets.md). The upgrade checks the tables of
every shard that has waited for a deploy.

**Cost.** Such a deploy reads the tables of the unedited queries too, on every shard.

**Test.** `a_shard_that_waited_for_a_deploy_joins_the_buckets_of_unedited_queries_behind_their_masks` and `drawn_changes_of_sources_and_configs_leave_the_sources_rows`.
