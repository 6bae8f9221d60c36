# The end of an upgrade was assumed

A known limit, which an independent test by a model reproduced with no day passing.

## How it showed

A replica still ran 5e751ae after 26 runs of `compact --fold-all`. A download from it was cut, the disks were restored, and the tablet
lacked 20 rows for good, under matching checksums.

## Cause

That release does not tag the position of a cut download, so a loss must rename every bucket while it may have served. The leader took
it to be gone 24 eras after the upgrade.

## Fix

The leader asks every node that it knows of for its version, every 2 s. Tags are trusted from the era after all have answered with a
later one, and a silent node counts as old. One that turns up afterwards withdraws the trust. That is counted in the record too, since
the disks may be restored to before it came. A slot that has vanished from its server now counts as a possible loss as well.

What remains is an old node that joins an upgraded cluster, has a download cut, and is gone again within those 2 s or before the
leader ever reaches it, ahead of a restore.

## Cost

One small call from the leader to each node every 2 s.

## Test

`ids::a_loss_renames_the_buckets_until_no_node_of_the_first_release_is_left`
