# A move never ended while its new home kept fetching rows

**Seen.** A tester of 0.5.0 moved a tenant to a MySQL shard with minimal binlog rows, on which another tenant was updated 200 times a second. The move had not ended after a minute.

**Cause.** Each fetch by key keeps the shard open for a moment. A move that found its home open at its end began again, and copied the whole tenant.

**Fix.** Only a hold for another reason than a fetch starts the move again. Otherwise the move ends once the home has been right at some moment after the copy. `status` also names any move that has lasted ten seconds.

**Cost.** None.

**Test.** `a_move_ends_while_its_new_home_keeps_fetching_rows`.
