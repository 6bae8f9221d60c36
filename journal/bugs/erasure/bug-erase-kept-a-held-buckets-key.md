# `erase` left a deleted user's key in the store and the archive, if her bucket had been held

**Found by** a tester of the fixes of 0.5.0. A row that could not be counted held one bucket of totals, whose parameter was an email address. The
row was deleted, `erase` said Done, and the address stayed in the store's root file.

**Cause.** The store remembers the holds of its last 64 stretches of checkpoints, for tablets that return in a hold. Holds name single
buckets and tenants, and nothing erased those names.

**Fix.** An erasure widens each hold that has ended to its whole definition.

**Cost.** A tablet whose checkpoint is from such a hold, and that returns in a later one, may keep an ended timed grant's rows until that hold ends.

**Test.** `an_erasure_takes_the_parameters_of_a_bucket_that_was_once_held`, in the store.
