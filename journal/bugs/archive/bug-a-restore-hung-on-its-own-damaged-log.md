# A restore from the archive hung for good if the log that it had just written was damaged

**Found by** seed 88205001916 of the simulation, with `--disasters --tenants`.

**Cause.** The restore waited for each segment to be applied, and the applier kept failing at the damaged entry. Only the supervisor repairs a log, and it was waiting for the restore.

**Fix.** That wait ends when damage is found. So does the same wait of a catch-up from a peer. The log is cut there, and the restore goes on from it.

**Test.** `a_restore_starts_again_if_the_log_that_it_writes_is_damaged`.
