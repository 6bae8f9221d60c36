# After a reboot, a tablet that had missed a deploy needed Postgres

Found by an independent test of the fixes to deploys, by a model.

## How it showed

The machine that ran Postgres and the node rebooted. Later a deploy removed a stream while a tablet was offline. The tablet returned
while Postgres was away, and got 503 for the whole outage, although new tablets were served.

## Cause

[After a loss](bug-a-restore-of-both-sides.md), a position in the current era under a name that the active config lacks was taken
for lost history. Passing it needs a new era, and that needs Postgres. But a deploy leaves such names behind too.

## Fix

The store's timeline keeps the prefixes that stopped being served in the current era, each with its last checkpoint. A position up to
that checkpoint is this history's own. Asking only whether this history has published the id would not do: two starts from one backup
use the same ids, and only the names differ.

## Cost

One optional field in the store's root, of at most 4,096 prefixes.

## Test

`both_restored::after_a_reboot_a_tablet_that_missed_a_deploy_is_served_while_the_source_is_away`
