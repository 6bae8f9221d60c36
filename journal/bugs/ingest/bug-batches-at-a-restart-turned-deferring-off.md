# Batches that a cold start replayed turned deferring off

**Found by** a tester of 0.5.0.

**How it showed.** Five batches committed while the only node restarted. A later backfill was not deferred, and an unrelated tablet waited 25 s.

**Cause.** A replay tells the workers that the table cannot be deferred. They then prepare every change, and the hint was worked out again only for a change that they had not prepared. A copy or `verify` could do the same.

**Fix.** The hints are worked out again at the first bulk change of each chunk.

**Cost.** A few lookups for each chunk.

**Test.** `batches_that_a_cold_start_has_replayed_leave_later_ones_deferred`.
