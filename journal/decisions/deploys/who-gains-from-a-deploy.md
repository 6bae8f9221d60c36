# Who gains from a deploy

The dry run was built to catch lost rows. For a config that leaked 28,500, its verdict was "This may take rows away".
A lost row comes back with a rollback, and a leaked one has been seen, so gains matter more.

The tally already knew which sampled tablets gain each row. Reporting that is not enough: a staging cluster, or one that has
just restarted, knows no tablet. So one of the sample's 128 bits now goes to a stranger, whom no row names, who has no claim
but `sub`, and who subscribes to every stream. What the stranger gains, everyone can. That catches a forgotten `WHERE` at any
depth, by running the config and not by reasoning about it.

| Also counted as a gain | Why |
| --- | --- |
| A new column of a table that is already synced | `SELECT id, name` to `SELECT *` adds no row, and can leak the most. |
| A new way of granting, or new rows in a definition, that nobody in the sample gains by | The sample can miss the one user who does. The verdict is then "may". |

The stranger passes no parameters, so a stream that lets the app choose any id is not counted as open to anyone. The compiler
already warns of those.

The warning about row-level security has to work in `validate`, which reads no rows. It is therefore a test of the plan: a
route that reads nothing of the request, through selections with no condition. `WHERE is_public` gets no warning.
