# A held shard forgot a commit whose buckets were not known

**Seen.** `bucketsync-simulation --several --ingest` broke 3 of 150 new seeds: 7200114, 7200115 and 7200149. A tablet was served a checkpoint at which the judge took its bucket for touched. The cause is in no release.

**Cause.** A new leader may find a shard in a commit of which the log does not say how it began. Every bucket then counts as touched. If the shard is [kept open](../../decisions/several-sources/one-shards-trouble.md) when that
commit ends, its set inherits the commit's. The store copied the names, and left out that the set stood for all buckets. So a tablet could be served rows that the shard's hold should have hidden.

**Wrong guess.** That the judge was at fault, since each failure came as the faults ended. But a breach is what ends them.

**Fix.** A set that has all buckets is inherited as one.

**Test.** `a_shard_inherits_a_commit_whose_buckets_are_not_known_as_all_buckets`, and those seeds.
