# `teardown` forgot what kept the next cluster safe

The old server was found by an independent test of the operator's tools, by a model. The old file and the lost mask were known
limits, which such tests reproduced.

## How it showed

- After a move by `adopt`, the manual says to tear the old server down. One voter that still had the old `uri` then took every
  tablet back to it, and the real server was refused.
- A cluster that started after a `teardown` served by its config file, although a later deploy had narrowed access.
- That cluster sent the real values of a masked column which had been renamed.

## Cause

`teardown` deleted the record, which alone knew the older epoch, the last deploy and the masks. With no record, the old server
passed for a restore, because an address stayed known for ever.

## Fix

`teardown` now takes only the owner out of the record, so a new cluster starts as it does after the loss of every disk. It still
deletes a record that cannot be read, and lowers the ceiling if op ids have nearly run out, since it is the way out of both.

Known addresses now belong to one run of the server, and are forgotten when the leader follows another. That keeps the old server
out even if its record is gone. It also closes a case that nobody had run: a disk that was moved with its slot kept its epoch, so
the server that it came from could be followed back with no `teardown` at all.

## Cost

One large object stays in the database, and the manual says how to remove it. A new cluster with an old file needs a `deploy`.

## Tests

In `leaving`: `a_cluster_that_starts_after_a_teardown_refuses_a_file_that_a_deploy_overtook`,
`a_masked_column_that_was_renamed_stays_hidden_after_a_teardown`, `a_server_that_was_left_is_refused_even_without_its_slot_and_its_record`
and `a_server_whose_disk_was_moved_to_another_address_is_not_followed_back`. Two older tests demanded that no record be left. They now
demand that it has no owner, and that `DROP OWNED BY` removes it.
