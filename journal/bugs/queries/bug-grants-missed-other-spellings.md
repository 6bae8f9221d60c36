# Grants missed rows that are spelt otherwise

**Found by** [the random comparison](../../decisions/tests/comparing-with-the-real-sources.md): 1,668 of 535,788 queries gave fewer rows than the source. A grant is a lookup by bytes, so `owner = auth.user_id()` on an integer column gave nothing,
`citext = claim` missed other cases, and on MySQL `kind = 'bug'` left out `'Bug'`. [The closed table](../../decisions/queries/one-closed-table-of-types.md) knew of most, and only warned.

## Between rows, or with a claim

| Option | Verdict |
| --- | --- |
| Keep the warning | It spares configs that happen to be right for all of their data, but the first odd row is silently missing. |
| Give out a bucket for each spelling of the claim | It doubles the buckets of every numeric subject, and on MongoDB it would match 7 to `"7"`, which the source does not. Case and padding have too many spellings. |
| Convert the key at ingest | Two streams share a definition by its untyped form, and one may match it with a numeric claim. Every such bucket would also be renamed. |
| **Refuse it, and name the cast** | Chosen. It deletes the table's middle verdict. A config in service that has one is held at the upgrade, so `validate` must be run first. |

## Within one row

An equality under a collation went by bytes wherever it granted, so that no user gets the rows of one with a like name. But against a constant no user is named, and `p OR NOT p` lost rows. It now follows the collation.
At the upgrade such a table is compared with the source once.

Against a claim or another row, MySQL's text still goes by bytes. Refusing that would refuse `owner = auth.user_id()` under the default collation, and following it would give `Ada` the rows of `ada`. It stays among the known issues.

## A leak beside it

A denial also tries the other spellings of each claim, such as `"true"` for true. It stopped adding them at 81, without a word, so a ban by five or more claims could be missed. Past 729 the denial now holds.

**Tests.** `a_grant_that_would_miss_another_spelling_is_refused` and `a_denial_by_many_claims_of_another_type_holds`. The comparison no longer excuses a missed spelling, nor a collation within one row.
