# A reboot activated a deploy before its migration

Found by an independent test of the operator's tools, by a model.

## How it showed

While a `--before-migration` deploy waited, the machine that ran Postgres and the node rebooted. The waiting config became active,
and tablets lost every row of a table that did not exist yet. The readers of a renamed table, who had been held, lost theirs too.

## Cause

To give every bucket a new name, the leader threw away all configs and tables and deployed the newest config as if it were the
first. That forgot which one was active, and why anything was held.

## Fix

Renaming now changes only names. Each definition of the active and the pending config gets a new number and prefix, its holds go
with it, parked tables stay parked, and every table is marked for repair. The ordinary holds then keep tablets waiting until the
tables are copied. The stored state has no new field.

## Cost

None. Definitions are now released one by one, so a tablet no longer waits for tables that it does not read.

## Tests

`restarts::a_deploy_goes_on_waiting_for_its_migration_when_every_bucket_gets_a_new_name`,
`restarts::the_readers_of_a_renamed_table_stay_held_when_every_bucket_gets_a_new_name`
