# A restart put off the purge, the scrub and the log's expiry

Found by an independent test of the store, by a model.

## How it showed

On a node that restarted daily, a deleted row's values were still in the row index after 30 hours, and the store was never
scrubbed. With a restart every five hours they stayed in the log too.

## Cause

All three counted from the start of the process.

## Fix

Each keeps its time on disk: `scrubbed`, `purged` and `log/age`. A chore counts from when its last finished run began, so one
that a restart cuts short is done again. A time in the future makes the scrub and the purge due at once. A scrub that fails
for another reason than damage used to be dropped silently, and is now logged and tried again after a minute.

## Cost

Data of an earlier release has no times. It is scrubbed and purged once, ten minutes after the upgrade.

## Tests

`a_restart_does_not_put_the_scrub_off` and `a_purge_of_the_row_index_that_fell_due_while_the_node_was_down_is_made_up_for`, in
`crates/bucketsync/tests/operating`. `entries_expire_on_a_node_that_restarts_more_often_than_that`, in
`crates/cluster/raft/tests/nodes/restarts.rs`.
