# A source that crashed just after DDL stopped the other sources' tablets

**Seen.** A tester of 0.5.0 killed a second source between an `ALTER TABLE` and the review of its catalog. A tablet that read only the first source got nothing until the second was back.

**Cause.** An unreviewed source shut the publish gate unless it was a shard. So did a source that died inside a commit while a table was being checked, and one with a commit that was not yet visible.

**Fix.** A source that has been in any of those states for a second is *stalled*. Its definitions are held in the replicated state, and the gate no longer counts it. That is not done if every query needs the source, because a shut gate still serves new tablets the last checkpoint and a hold does not.

**Cost.** Everyone waits for that second.

**Test.** `a_source_that_dies_in_a_migration_or_a_commit_stops_only_its_own_readers`.
