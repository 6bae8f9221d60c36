# A priority's completion was skipped when its round was given up

**Found by** an independent test of the clients, by a model, from an earlier one's lead.

**How it showed.** While an urgent row or a lookup was being written, 5 of 6 fresh tablets got all of priority 1 and were never told so. The app
waited for the whole download.

**Cause.** A round sends a bucket's last line in one step and the partial completion in the next, and can be given up between them. The new round
takes only buckets that changed or are behind, so it had none of that priority.

**Fix.** A round that is given up marks one bucket of each priority that it had not completed as changed. Writing the completion in the same step
would have missed a later priority whose buckets are all empty.

**Cost.** The next diff repeats one entry for each such priority.

**Test.** `a_priority_is_completed_although_its_round_is_given_up_after_its_last_line`.
