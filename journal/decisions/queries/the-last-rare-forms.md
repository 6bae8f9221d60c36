# The last rare forms

## The problem

After [selected values](selected-values-follow-the-source.md) and [documents](../../bugs/mongodb/bug-documents-compared-as-they-are-synced.md) followed the source, the
[random comparison](../tests/comparing-with-the-real-sources.md) still found 17 differences in 49,134 queries on Postgres and MySQL. Several gave extra rows.

## What each became

| Form | Cause | Choice |
| --- | --- | --- |
| `'07' >= auth.parameter('n')`, `doc ->> 'n' < auth.parameter('n')` | A node knows no types, so it sorts as numbers if either side is one. The source sorts text. | Refused, unless one side can be no number |
| On MySQL, `due + 1` where a time is wanted | The compiler makes it a sum of times before types are known, so it missed the row that refuses arithmetic on a date | The row for sums of times refuses a bare column beside a number |
| On MySQL, `json_extract` in a simple `CASE` or a selected choice | MySQL uses its text there, with a string's quotes | Refused, for `->>` |
| On MySQL, a selected choice between a time and a column of numbers | MySQL makes text of both | Refused. A constant that masks a time stays. |
| On MySQL, `doc ->> '$.n' != 0.3` for a word or a null | MySQL reads 0, and the row was left out in silence | Exact: both sides are reals. True and false still fail the row. |
| On MySQL, `auth.parameter('app') -> 'k' != 'true'` | No column is read, so the table gave it Postgres's meaning, where the constant is JSON | Refused, for `->>` |
| In edition 1, `doc -> 'n' -> 0 IS NULL` | Only the outer `->` kept a JSON null | Exact: before the index 0 or -1, the inner one keeps it too |

## Options that lost

- **Sorting a claim as text beside a quoted constant.** That is what the source does with a bound string. But `auth.parameter('tier') <= '3'` would then let in the tier 10 at an upgrade, with no warning. A refusal makes the author choose.
- **Refusing `doc ->> 'role' = auth.parameter('role')`**, where the claim true matches the member 1. It is an everyday form.
- **Keying that equality by the text of both sides.** It is exact, but it renames every such bucket whose key is a number, and nodes would have to know that the other side is a member. It was not built, so the issue stays open.
- **Keeping a JSON null in every inner `->` of edition 1.** No other step can tell it from NULL, so that would only change fingerprints.
