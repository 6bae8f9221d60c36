# The last shard filed its rows under no id

**Found by** a tester of 0.5.0, a model.

**How it showed.** After `sources remove` had left one source, `same_shard` hid granted rows and sent denied ones, as soon as they were written.

**Cause.** With one source the whole plan is used, and only a source's part of a plan had an id. So keys had the empty text where older ones had `s1`.

**Fix.** A plan starts with the id of its layout's first source, which can never be removed. The upgrade repairs such a cluster's tables.

**Test.** `a_shard_that_waited_for_a_deploy_joins_the_buckets_of_unedited_queries_behind_their_masks` and `the_upgrade_repairs_what_release_0_5_0_left_wrong_after_a_change_of_sources`.
