# The dry run counted a new shard's copies of rows as gains

**Found by** a tester of 0.5.0, who split a shard off as a copy. The dry run said "Rows gained 1,685", and tablets had the same rows afterwards.

**Cause.** The dry run compared who gets each row of each source, and a tablet's row is a table and an id from any source.

**Fix.** With several sources, the rows that change readers are kept by a hash of their table and id. A second pass over the tables that
several sources have adds whoever gets those rows elsewhere. Rows past the dry run's memory are counted as before, with a warning.

The test also crashed a debug build. A definition that keeps its fingerprint and gains a source had its savings taken from a download that
had never been counted, which in a release build would have printed an absurd size.

**Test.** `a_shard_that_was_split_off_gives_nobody_the_rows_that_they_have`.
