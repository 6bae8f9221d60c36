# One user's waiting snapshot requests took a node past its budget

**Found by** a tester of 0.5.0.

**How it showed.** 64 padded requests of 640 kB waited for a builder. A node of 2,048 MB reached 2,530, with 60 charged.

**Cause.** The charge for the parsed request was replaced by that for its buckets, although the request was kept for a second attempt.

**Fix.** The request keeps its own charge until it is dropped. The same requests now take the node to 722 MB, with 719 charged, and the rest get `over_quota`.

**Test.** `a_snapshots_request_is_charged_for_as_long_as_it_is_kept`. It failed before.
