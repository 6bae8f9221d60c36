# Every MySQL shard was matched by the first shard's collation

**Found by** a tester of the fixes that followed 0.5.0. A migration had made a granting column caseless on the first shard only. The config was fitted again to that, so `ann` got the second shard's rows of `Ann`.

**Cause.** A fit has one collation for each column, and the first source decides it. Only tables that had changed were held for a fit, and the second shard's had not.

**Fix.** A fit marks a column whose shards differ as mixed, and the review then refuses or holds the queries that would be wrong. Until the refit, each source compares its own collations with the fit's, and holds the definitions that read a table which differs. A table that has merely changed is no longer held for another table's collation.

**Cost.** Those readers wait from the first shard's migration to the last one's.

**Test.** MySQL's `keys::a_shard_is_held_while_its_collation_is_not_the_others…`.
