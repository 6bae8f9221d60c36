# A new `publication` or `slot_name_prefix` for any source but the first was never taken up

**Found by** a tester of 0.5.0.

**How it showed.** All three voters were given a new publication for a shard. The shard was not read, and `status` asked that most voters be given the same.

**Cause.** Settings were compared only while the whole cluster had stopped, and only the first source's. The confirmation then went to every source, so one node's mistyped shard could have been confirmed by an outage of the directory.

**Fix.** Nodes report each source's settings. Each source that has stopped is judged and confirmed by itself, and `status` names a shard on which voters disagree. A node of 0.5.0 reports none for the other sources, and counts on neither side.

**Test.** `a_publication_that_every_voter_is_given_for_a_shard_is_taken_up_unasked`.
