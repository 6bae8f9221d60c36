# A new shard sent a column that `*` left out on the others

**Found by** a tester of 0.5.0, a model.

**How it showed.** A migration had copied a masked column into a new one, which `*` left out. A shard with the present schema was added, and tablets got its copy.

**Cause.** Each source has its own pins, and a new one pinned the columns that it had on that day.

**Fix.** A new source takes over the others' pins by names. So does a source that meets the table of an active mask later. At the upgrade, each source
leaves out what any other does.

**Test.** `a_shard_that_waited_for_a_deploy_joins_the_buckets_of_unedited_queries_behind_their_masks`, and `drawn_changes_of_sources_and_configs_leave_the_sources_rows`, which
searches every line for the secret.
