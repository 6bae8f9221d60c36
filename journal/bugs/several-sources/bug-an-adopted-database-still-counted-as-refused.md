# An adopted database still counted as refused

- **Found by** the checker's first run with shards, which failed one shard over and later restored another.
- **Showed:** After one source had been adopted, `adopt --yes` for another answered that several were refused, although `status` named one.
  With a single source, an `adopt` that was run twice stayed armed, and the next restore on the same timeline took commits back unasked.
- **Cause:** The leader remembered the database that it had last refused, even after it had taken that up on an operator's word.
- **Fix:** Taking up a database ends its refusal.
- **Tests:** `tablets_keep_their_buckets_through_every_fault_of_a_shard`, and `an_adopt_that_is_repeated_does_not_cover_the_next_restore`.
