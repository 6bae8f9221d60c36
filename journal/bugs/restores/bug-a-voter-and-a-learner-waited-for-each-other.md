# A voter and a learner waited for each other

**Found by** the simulation, at seed 600000878 of `--disasters`. No release had it.

**How it showed.** The sole voter was replaced, and was being added again when every disk was restored. Both nodes then waited for ever for the new voter to start the cluster.

**Cause.** The voter gave way to [a learner that held more](../../decisions/restores/starting-only-on-evidence.md#a-learner-that-holds-more). The learner compared itself with the best voter, and went by
the logs to say who that was. Its own restored log named itself, so it found nobody that it was ahead of. The seed stopped repeating with the next change of code, so this
was worked out from its story.

**Fix.** The learner goes by the record's voters and learners too.

**Test.** `a_learner_that_holds_more_starts_even_if_its_restored_log_calls_it_the_voter`, which gave the same wait as the seed.
