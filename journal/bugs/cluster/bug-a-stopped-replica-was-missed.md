# A replica that had said goodbye was missed

**Found by** a model, in the test of the access fixes.

**How it showed.** A replica was stopped while one voter was paused. `status` then had a problem, and `verify` failed.

**Cause.** The goodbye is sent once, and a replica was expected if any voter expected it.

**Options.** The time at which a word arrived proves nothing, since a paused voter reads old ones late.

**Fix.** The voters give each replica's last word, dated by the replica. Its latest process counts, and one goodbye from that is enough.

**Test.** `a_replica_that_is_stopped_while_a_voter_is_paused_is_not_missed`.
