# Roles that swapped names and swapped back left a wrong name for good

A known limit of [values that name objects](values-that-name-objects.md), reproduced by an independent test, by a model.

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

## What is left

While a node runs, the wrong name can be served until Postgres reports the count, which is normally within 10 s of the
commit. With `track_counts` off, it stays.

## Test

`roles_that_swap_names_and_swap_back_leave_no_wrong_name` failed before.
