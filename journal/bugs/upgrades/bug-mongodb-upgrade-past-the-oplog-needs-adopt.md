# Regression: an upgrade from 0.5.0 that outlasted MongoDB's oplog stopped sync until `adopt`

**Found by** a tester of the fixes that followed 0.5.0, which did not have it.

**How it showed.** `status` said that MongoDB had restarted, although it had run throughout.

**Cause.** The server's process was compared with a new field of the log, which 0.5.0 never wrote.

**Fix.** It is compared with the run in the reservations, which every release has written. Only MySQL, which has no run, uses the new field.

**Test.** `the_last_process_is_known_from_the_reservations_of_release_0_5`.
