# The dry run said that nobody gains or loses a row when `= 1` became `= true`

**Found by** a tester of 0.5.0, on MongoDB. For `shared = 1` to `shared = true`, the dry run said "kept" and "gives no user anything new". The
deploy then gave a tablet one document and took another.

**Cause.** A fingerprint does not show how a constant was spelt, nor how a plan was fitted to its source. The deploy knew that, and asked
`Plan::may_write_otherwise`. The dry run skipped every definition whose fingerprint was kept, and shared each lookup's rows between both
configs. The proof that nobody gains compared conditions without their spelling too.

**Fix.** The dry run asks what the deploy asks. A definition that would be written again is *unlike*: its rows are counted on each side, its
lookups are kept apart, and it counts as possibly giving access. The proof needs equal conditions to be spelt alike.

**Test.** `true_for_one_changes_rows_and_grants_on_mongodb` compares the counts with a tablet's rows before and after the deploy.
