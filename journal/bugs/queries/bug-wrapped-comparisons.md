# Comparisons still differed from Postgres's just after midnight, or inside `coalesce`

Found by an independent test of the rules, by a model, in [the fix for comparisons](bug-comparisons-unlike-postgres.md).

| Condition | Cause | Fix |
| --- | --- | --- |
| `at > '2024-03-06'` missed `00:00:00.25` in edition 1 | The date became `…00:00:00Z`, and `.` sorts below `Z`. | Both sides are compared without the zone. |
| `coalesce(a, b) > '2024-03-06'` passed midnight | Only a bare column was known for a timestamp. | `coalesce`, `nullif` and `CASE` are looked into. |
| `CAST(coalesce(price, '0') AS real) < 1` passed NaN | Only a bare column's NaN was mapped. | Whatever a condition casts is mapped. |
| `doc ->> 'private' NOT LIKE 'tr%'` passed `true` | The review knew only whole words. | It tries the pattern on `true` and `false`. |

The first costs one trim for each such comparison. The last refuses a few harmless patterns, such as `NOT LIKE 't%'`.

`conditions::nan_far_times_and_midnight_pass_the_conditions_that_they_pass_in_postgres` and
`review::a_comparison_that_can_give_more_rows_than_in_postgres_is_refused` test them.
