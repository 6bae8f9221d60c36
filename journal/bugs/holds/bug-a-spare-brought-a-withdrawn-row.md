# A spare brought a held tablet a row that had been withdrawn

**Found by** a model, in the test of holds. A user was given a row while offline, and lost it during a hold. She connected, and got it seven minutes later, as another row's end neared.

**Cause.** Spares were sent in place of a common bucket, on the ground that they have only its rows. But a returning tablet is first tried at the last checkpoint before the hold, whose rows it may not have.

**Fix.** The tablet must have all of the common bucket, and the spare must not have changed since the tablet's own checkpoint. Otherwise it is served that one.
We first required only the former, but a row whose end is near is in no common bucket.

**Test.** `a_tablet_that_returns_in_a_hold_is_sent_no_spare_with_a_row_that_it_never_had`.
