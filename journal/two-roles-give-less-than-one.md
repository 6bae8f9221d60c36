# A user with two roles saw fewer columns than with one

A crewmate gets `phone` and payroll gets `salary`. A client shows one copy of a row, the last query's, so a user with both lost `phone`.

| Option | Why not |
| --- | --- |
| Merge the copies on the server | A row's form would depend on the user: 2^n forms for n queries, or no shared buckets |
| Refuse such a config | PowerSync takes it, and often no user has both roles |
| Warn, and say what to write (chosen) | |

A warning is only useful if following it ends it. So it is silent where a later query has the columns of both, and no condition that
neither of them has. The first idea was that any later query with all the columns would do. But an administrator's `SELECT *` does
nothing for the user with two roles. It is also silent where constants keep the two apart, as in `kind = 'a'` and `kind = 'b'`.

Masks count: `*, NULL AS salary` and `*, NULL AS phone` have the same names, and lose `phone` all the same. Tests: `rivals::*`.
