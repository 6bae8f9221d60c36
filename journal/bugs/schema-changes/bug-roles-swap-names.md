# Roles that swapped names and swapped back left a wrong name for good

A known limit of [values that name objects](../../decisions/schema-changes/values-that-name-objects.md), reproduced by an independent test, by a model.

## How it showed

Two roles swapped names, a row named one, and they swapped back, all between two probes. Tablets kept the other's name.

## Cause

Only a superuser may read `pg_authid`, so a role's version was just its name.

## Fix

Anyone may read the statistics of that catalog. Its count of updates, with the time at which the statistics were last
reset, now counts as part of every role's name. A change causes a copy.

| Other design | Why not |
| --- | --- |
| Use the count only to distrust names that were streamed at the time | It is reported late, when the stream has moved on. |
| The order of `pg_roles` | Two swaps can restore it. |
| A prepared statement as a witness | A role's change does not invalidate plans, and no session outlives a stopped node. |
| Fetch every row that names a role | Exact, but each write would hold readers, and copy a keyless table. |

## Cost

A table with a `regrole` or `aclitem` column is also copied after any `ALTER ROLE` of an attribute or password, after a
crash or a failover, and once after the upgrade. A rename may copy it twice.

## Without statistics

That left the wrong name until Postgres reported the count, normally within 10 s, and for good with `track_counts` off.

`EXPLAIN ANALYZE` works through the view `pg_roles`, so its [dead rows can be counted](../../decisions/schema-changes/counting-dead-catalog-rows.md). A rise in that count is now a new version of every role,
as a new `xmin` is for other objects. The name comes back after the write, so the count rises while the writer is open or after it has committed.

Distrusting every role's name while there are dead rows would be simpler, but each write would cost a copy until the slot had passed them. The statistics stay, for a
rename that comes just as older dead rows expire. A probe takes one to three more round trips, only if a synced column names roles.

## Tests

`roles_that_swap_names_and_swap_back_leave_no_wrong_name` and `roles_that_swap_names_and_swap_back_are_noticed_without_statistics` each failed before its fix.
