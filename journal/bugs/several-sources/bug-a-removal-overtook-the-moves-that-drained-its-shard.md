# The removal of a shard overtook the moves that had drained it

**Seen.** A tester of 0.5.0 moved the last tenant off a shard and removed the shard, while the directory's stream lagged. The tenant's tablet completed a checkpoint with none of its rows.

**Cause.** Every change of a shard waits for a marker through the source of `homes`, except that a removal did not.

**Fix.** The removal waits for that marker. It then gives the moves ten seconds to end, so that their rows are not downloaded again. After that it goes ahead, since a moving tenant is hidden anyway.

**Cost.** A shard cannot be removed while `homes` is down or held.

**Test.** `the_removal_of_a_shard_waits_for_the_moves_that_drained_it`.
