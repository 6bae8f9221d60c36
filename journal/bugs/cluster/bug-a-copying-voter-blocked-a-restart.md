# A voter that took a copy kept the others from starting

**Found by** a model, in the test of hangs.

**How it showed.** One voter was taking its copy, and another restarted. Nobody was served until the copy ended.

**Cause.** The voter that was still in Raft counted on the vote of the copying one, which is admitted but outside Raft. So it never left for a cold start.

**Options.** Never counting such a voter would give up on a cold start whose voters are just joining it. The first try counted it for 3 s only, and three
scenarios of the simulation failed: where the majority needs that voter, its sponsor left Raft each time before it had caught up.

**Fix.** After 3 s it is no longer counted, if a majority without it answers and has data. Leaving is always safe.

**Test.** `a_voter_does_not_wait_long_for_the_vote_of_one_that_takes_a_copy`.
