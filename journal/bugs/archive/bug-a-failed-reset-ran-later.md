# A failed reset ran later

**Found by** a model, in a test of the operator's tools. `archive reset` failed while the store was away. When that came back, the leader deleted another cluster's archive.

**Cause.** The order was a flag that outlived its command. Clearing it on failure is not enough, since an upload that has begun has already read it.

**Fix.** The command holds the order until the first segment is the head. Dropping it cancels the upload. The error says "was not", "may have been" if that segment was sent, or that only old objects remain.

**Test.** `a_reset_that_has_failed_does_not_run_later`
