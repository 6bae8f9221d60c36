# A write checkpoint came before the rows of a tenant that had just got its home

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** A query gave rows beyond `of_user`, by their owner. An upload wrote a new tenant's rows, and then its row of `homes`. The write checkpoint came without those rows in up to 8 tries of 10. With a misspelt home, the tenant was served as empty.

**Cause.** Such a write checkpoint waited only until every move had hidden the buckets that have its tenant's rows. A row that no shard had been heard for is in no bucket.

**Fix.** It also waits until the new home has been read, for each move that was open when all sources had passed the request. Later moves do not count, so they cannot starve it. And a move hides the buckets that are named by its tenant alone, even if they are empty.

**Cost.** With a query beyond `of_user`, a large tenant's move delays everyone's write checkpoints.

**A wrong guess.** At first a move that could not go on stopped nobody's write checkpoint, and a tester showed a confirmed row missing from a bucket that was named by its owner. Such a move now has them all refused, with its reason, unless every
bucket of tenants' rows is named by its tenant alone. So with such a query, one misspelt home stops all uploads.

**Test.** `a_write_checkpoint_beyond_of_user_comes_with_the_rows_of_a_tenant_that_has_just_got_a_home`.
