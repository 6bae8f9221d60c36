# A claim of `"1"` passed `auth.parameter('level') >= 3`

## Cause

Expressions compare as SQLite does, where all text sorts above all numbers. A column's type is checked at a deploy. A claim has none.

## Options

| Option | Why not |
| --- | --- |
| Refuse the query without a `CAST` | It holds running configs whose issuer always sends numbers |
| Make the comparison NULL | `NOT` takes NULL as false, so `NOT level < 3` would pass. A user with `"5"` loses rows that are theirs. |
| Wrap the claim in a cast | `"guest"` becomes 0 and passes `< 3`. Against a column, the other side's type is not known when compiling. |
| Read text as the number that it spells, and else fail (chosen) | It differs from PowerSync Service, so `validate` names it |

The last is what Postgres does with a quoted constant. It applies only to comparisons that read a claim. Those are all worked out for
a request, so no fingerprint changes, and stored configs are mended with no deploy.

A member of a row's JSON still sorts by type. Postgres refuses that SQL outright, and a change would alter stored buckets.

## Tests

`streams::a_claim_that_is_text_is_ordered_as_the_number_that_it_spells`. The random comparison with SQLite failed at once, as it should:
its model now has the rule. The one with PowerSync's rules found 5 of 20,000 configs that differed in silence, hence the warning.
