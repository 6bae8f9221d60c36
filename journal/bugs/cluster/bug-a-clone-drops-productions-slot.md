# A clone dropped production's slot, and a failed `teardown` stopped replication

Found by independent tests of the operator's tools, by models.

## How it showed

Staging ran on copies of production's disks, against another database of the same server. Its `teardown` dropped production's slot.
After its `adopt`, the two dropped each other's slot every two seconds. Separately, a `teardown` that failed because Postgres was
away had stopped replication all the same.

## Cause

Slots are named for the whole server, and a clone keeps the history that names its slot. `drop_slot` went by the name alone.
`teardown` logged that it had happened before it tried, and did not ask who was reading.

## Fix

No slot of another database is ended or dropped. A leader that finds its name taken goes on under a new one. `teardown` takes the
claim, drops the slot, and only then logs it.

Dropping the other database's slot if nobody reads it was rejected: production's is idle during every election.

## Cost

A move to another database of the same server leaves the old slot, as any other move does, until `teardown --config`.

## Tests

`leaving::a_cluster_on_copies_of_our_disks_leaves_our_slot_alone`, `leaving::a_teardown_that_fails_leaves_replication_running`
