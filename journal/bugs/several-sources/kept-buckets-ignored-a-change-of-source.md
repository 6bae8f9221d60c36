# A deploy kept the rows of a database that it no longer read

**Found by** a tester of 0.5.0, a model.

**How it showed.** The only database became the directory, and `notes` went to a shard. The same text was deployed again. The old database's notes stayed on
tablets for good, whatever became of them in either database.

**Cause.** A takeover compared only the queries' texts. So it found `notes` unedited, copied nothing, and forgot the old table with its rows in place.

**Fix.** [Buckets are kept only where the same sources feed them](../../decisions/deploys/same-sources-same-buckets.md). The upgrade builds the definitions again
that have rows of a forgotten table.

**Test.** `buckets_that_are_kept_lose_the_rows_of_a_table_that_has_gone_to_a_shard`, `drawn_changes_of_sources_and_configs_leave_the_sources_rows` and
`the_upgrade_repairs_what_release_0_5_0_left_wrong_after_a_change_of_sources`.
