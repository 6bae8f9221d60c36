# Two voters split the vote twice

**Found by.** CI. In `a_dead_leader_is_replaced_at_once…`, one of 16 simulated clusters took 1,172 ms to replace a killed leader, where the test allows 1,000. Changes elsewhere had shifted the run's random draws.

**Cause, proved by its log.** Both survivors stood in the same 4 ms, and did so again 340 ms later. After a split, near voters drew from one range, so each retry could split again. The manual allows for one split.

**Fix.** A voter whose own candidacy has failed takes its turn by name, as far voters always did. Two such turns are at least 40 ms apart. Elections that do not split are unchanged, and so is the test.
