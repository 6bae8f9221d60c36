# Checks of a config that could not fail

Each of these passed, whatever the config gave away:

| Input | Why it passed | Now |
| --- | --- | --- |
| `never_sees: {employees: all}`, with `FROM employees AS people` | The file had such rows, and the tablet had no such table | An error that gives the other name |
| A test's own rows under `member`, for `members` | No query read them | An error, unless a test forbids that table. `sees_only` forbids any whose rows have ids. |
| `validate --against-rls --role postgres` | No policy applies to a superuser, an owner or a role with `BYPASSRLS` | An error. Postgres's `row_security_active` decides it for each table. |

Refusing every forbidden table that no query syncs would have been simpler. But "nobody gets `wages`" is worth testing for just such a table.

`bucketsync test --junit *.yaml` also wrote its report over the first test file. It now refuses that extension.
