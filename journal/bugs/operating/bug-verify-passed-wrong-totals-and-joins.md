# `verify` passed totals that were in the wrong buckets

**Found by** a review of 0.5.0. `verify` had passed a cluster in which a leak of totals made 1,289 of 1,371 checkpoints wrong.

**Cause.** `verify` compared each source row with its record, and took on trust what the row index derives from the records. It counted
the rows of totals from their own records, in whichever buckets those were. It never added a group up again. And it placed a joined row
through the stored link, so a link that had kept a deleted parent passed too.

**Fix.** Each step from the source to a bucket is now checked against the step before it.

| Step | Check |
| --- | --- |
| A row's record lists the right groups and links | Beside the row's outputs, in `check_memberships` |
| A group or a link is the sum of its members' records | `reconcile/audit.rs`, on the row index as of the checkpoint |
| A row of totals is what its group and the links give | `check_totals`, for each group and each stored row of totals |

A copy of the table cannot mend the last two, since the rows' records are right. So the report names those definitions, and
`verify --repair` builds them again. The test showed that the rebuild then crashed the leader: clearing the old definition away took
members out of a group that lacked them. A retired group now tolerates that.

**Options for adding up.** A scratch map from each group to its new sums costs a random write for each row, and would put users' values
in files that an erasure has to wait for. Counts and exact sums are linear, so 4,096 sums modulo a prime do as well, in 64 kB. Each figure is
weighted by a hash of its key, so that an amount in the wrong group does not cancel out. A second pass runs only if a sum is not 0.

**Cost.** With a join or a group in the config, one more sequential read of the records, links and groups. It was not timed. The scan of
the rows of totals no longer holds up the stream.

**Not checked.** The lists by which a link finds its readers and the clock finds due rows. A mistake there serves nothing wrong until the
row fails to follow, and the next `verify` finds that row. A group that a repair retires may leave its surplus in the row index.

**Tests.** `crates/ingest/core/tests/postgres/audit.rs` plants each kind, also in a table that goes by sums.
