# A second hold emptied a granted table

**How it showed.** `random_holds` runs 40 seeds. Seed 86 said "a granted bucket is missing".

**Cause.** A node learns of a hold from the log, and of its kind from the leader's next report. Until then it sends nothing of those buckets, so a tablet that is behind in one cannot be brought to the fallback. Such a tablet
used to wait. Since [it may be emptied](bug-revocations-waited-for-an-operator.md) to lose a bucket, it lost both, if another hold awaited an operator. A moment later it could have been served whole.

**Fix.** Nothing is withheld while a hold that the tablet reads is undescribed. My first fix only kept buckets from being emptied, and seed 359 then withheld one from a fresh tablet for the same reason.

**Test.** `a_second_hold_that_has_yet_to_be_described_empties_nothing` failed before. The drill's allowance for emptied tables is narrower too: the checkpoint must itself lack a list that the user has lost.

**Open.** Seeds 0 to 434 pass, and 435 says "a lost bucket stays". Its history fits a tablet that was cut off just after it deleted a lost bucket, and had nothing yet of a new one, whose lookup was then held. Its request is
that of a tablet which has lost nothing. Serving all of those would show them a granted table as empty. `known_issue_a_revocation_waits_for_a_tablet_that_was_cut_off_in_it` repeats that history.
