# Two forms escaped the rules for casts and keys

**Found by** a tester of the fixes for [casts](bug-a-cast-kept-its-columns-collation.md) and [keys](bug-a-text-key-indexed-an-array.md).

| Form | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| On MySQL, `owner = CAST(auth.user_id() AS text)` with a `utf8mb3` or `latin1` column | `ann` got the rows of `ann ` under `matches: source`, and MySQL does not give them | A claim is of no database, so its cast was not recorded | It is recorded, and judged where it meets a value of MySQL. The form is refused, as a column's cast is. |
| `doc ->> (CASE WHEN ok THEN '1' ELSE '2' END)` | It indexed an array, as in 0.5.0 | A choice among constants got no `key(…)` | It gets one if a choice spells an index. |

**Tests.** `meaning::in_service` and `meaning::random::forms`.
