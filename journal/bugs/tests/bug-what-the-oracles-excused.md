# What the oracles excused

- **Found by** a model, in [a second reading](../../decisions/tests/second-readings.md) of the seeded tests, and then by those tests on new seeds.
- **Cause:** They skipped `|| boolean`, and excused missing rows after any warning, any failed row, or nearly any mention of MySQL's text.
- **Fix:** Nothing is skipped. Only a warning about types excuses missing rows, and a failed row excuses only itself, or the rows that are tied to it.
  Where an equality of text grants, the rows must be just those that MySQL gives both as written and by bytes.
- **Tests:** the everyday and the refused forms of those tests.

| Showed | In the source | Now |
| --- | --- | --- |
| `(name \|\| flag) != 'atrue'` gave extra rows | Postgres appends a word | Refused, unless both sides do it. To append a word would rename buckets, and leave PowerSync's meaning in silence. |
| `NOT (nullif(at, other) > '2024-11-30')` gave extra rows | MySQL's `nullif` gives text | Refused |
| `(-3 \| 2) <= 0` held | MySQL's bits are unsigned | The same here. The first fix clamped a column's values above 2⁶³, as another model found. |
| `coalesce(ends, '09:30') < '09:30:00'` held | They are one time | Refused |
| `IN` a list with MySQL's JSON, or with a choice of `char(n)` and text, gave extra rows | The list gets one type | Refused |
| A mask's bare condition escaped the check of its choices | | It is checked |
| `price::numeric > 'infinity'::numeric` held, since that text was cast to 0 | It is an infinity | Refused: write `9e999`. Another value would change a stored config's fingerprints. |
| `CAST(coalesce(price, '1') AS integer)` rounded | MySQL cuts text off | The same here |
| `CAST(price + text AS integer)` did not round | MySQL reads text as a real | The same here |
| `text \|\| bit`, and arithmetic on a choice of a decimal and text | MySQL appends a byte, and computes with a real | Refused |
| `at > coalesce(other, '2024-03-04')` held at that midnight | The day becomes a time | The same here |
| A denial by a choice of two `numeric` columns missed `5.0` for `5.00` | They are equal | Refused, as it is for bare columns |

**Left:** four rounds of 100,000 queries on new seeds found 6, 3, 8 and 4 differences, so more will be found. These are known:

- A choice of a MySQL date and a number, compared with a number. To refuse it would also hold `ifnull(deleted_at, 0) = 0`.
- `doc -> 'n' = '1'` misses `1.0`.
- A source rounds all choices, and MySQL all three operands of a `BETWEEN`, if one is a float. That shows only above 2⁵³, and to refuse the form would hold queries that are right.
