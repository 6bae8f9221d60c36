# One database could not become a directory with shards

**Found by** a tester of 0.5.0, a model.

**How it showed.** `validate` passed the manual's first example, and `deploy` refused it. Both fixes that the refusal named were dead ends.

**Cause.** A definition with an unchanged fingerprint had to keep its buckets, and nothing could take the old database's rows out of them.

**Fix.** [Buckets are kept only where the same sources feed them](../../decisions/deploys/same-sources-same-buckets.md). The refusal is gone, and the manual has the steps.

**Cost.** Tablets download the moved rows, whose subkeys differ on a shard.

**Test.** `one_database_becomes_a_directory_with_shards_and_a_rollback_goes_back_to_it`.
