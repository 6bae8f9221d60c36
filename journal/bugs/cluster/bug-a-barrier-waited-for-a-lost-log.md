# A read barrier waited for the entries of a lost log

**Found by** seed 99100011189 of the simulation with `--several`, at 680fad63. A model traced it.

**How it showed.** Both nodes were ready, and one tablet got no checkpoint for 22 s. Its read barrier never returned. No state was wrong. The server limits the time of a tablet's barrier,
and would have refused that tablet. Commands such as `verify` and `explain` wait on the same barrier.

**Cause.** A read replica had been given a read point, and lost its feed before it had applied that far. The only voter's disk was emptied, and the replica took a copy of the new, shorter log.
The barrier went on waiting for the old index. It gives up only if the node is out of sync after 3 s, and by then the replica was in sync again.

**Fix.** A read point is an index of one incarnation's log. A barrier that is still waiting looks every 3 s whether the node has that log, and otherwise asks for a new point.

**Test.** `a_barrier_does_not_wait_for_the_entries_of_a_log_that_has_been_lost`, in the simulation. It failed without the fix.
Its first form also wanted both nodes ready within 8 s, which one of its worlds was not. It now has the usual 30 s for that, and the cause of that delay was not traced.
