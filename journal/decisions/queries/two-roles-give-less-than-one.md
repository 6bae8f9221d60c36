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

## Two warnings that were missed

A third query with the columns of both silenced the warning in two cases where a user can lack it:

- Its stream needed a subscription. It now counts only in a default stream, or in that of one of the two.
- Its tests were all among those of the two, but on one row of `members`, where each of the two may find its own. Tests are now grouped by the row that they read.

The test is `rivals::a_third_query_counts_only_if_every_user_of_the_other_two_gets_it`.
