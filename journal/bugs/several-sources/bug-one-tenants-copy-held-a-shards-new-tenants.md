# One tenant's copy held every other tenant that was on its way to that shard

**Found by** a tester of 0.5.0, by reading.

**Cause.** Each shard had one copy of tenants at a time, of the first 500 that waited. So sign-ups waited behind a large tenant's move, and a batch that failed was tried again unchanged.

**Fix.** Once a batch has been reading for 250 ms, another may start beside it, up to three. Newcomers have the pause after a failure, and then the failed go first. Each failure halves their batch. `status` gives each tenant its own failure.

**A wrong guess.** At first newcomers always went first. A tester locked a table for 4 s under steady sign-ups, and the tenants that had failed were never tried again.

**Test.** `a_tenant_whose_copy_always_fails_keeps_no_other_from_being_copied`. No test shows a second batch overtaking a slow one.
