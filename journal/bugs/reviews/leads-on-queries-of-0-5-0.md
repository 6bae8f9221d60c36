# The leads on queries that the testers of 0.5.0 left

Each was seen once or only read, and had no case. "Tried" means on a real source.

## Fixed

| Lead | Outcome | Test |
| --- | --- | --- |
| The text of a `ZEROFILL` integer lacks its zeros. An order of a `CASE` of constants on MySQL, and WIN1251 under `C`, go by other rules than the source's. | [Refused](../queries/bug-seven-rare-forms-that-still-differ.md) | `rare_types`. The last has none. |
| `extract(epoch …)::bigint` and its `round` take a half to the even second. | Postgres's `extract` gives a `numeric`, so they now round up. | `a_half_second_is_rounded_up…` |
| A shift by 32 bits and more, or by a negative count. `"char"::integer`. A constant with a leap second, or with seven digits of a second. | Refused. A row fails if its column has such a count. | The same |
| On MySQL, `ifnull(bit, 0)` is left out of its row, and the path `'$. b'` finds nothing. | Refused | `a_choice_of_a_bit…` |
| `CAST(bytea AS text)` is not Postgres's text. | Refused in a condition. A selected one is still UTF-8, since no other form gives that. | `a_form_whose_meaning_only…` |
| On MongoDB, the number 20990101 passes `at > now()`. | The document fails. | `a_number_is_not_read_as_the_date…` |
| A ranked query counts as sending a value, which leaves a bucket's name unsealed. | It no longer counts. | `a_query_of_the_last_rows…` |
| Of subscriptions with 60 and 70 buckets, the smaller fails. | [Fixed](../serving/bug-a-large-subscription-failed-others.md) | `only_the_subscriptions…` |

## No longer hold

| Lead | Why |
| --- | --- |
| Totals for `infinity` and `9999-12-31` share an id. | Tried: their ids differ. |
| On MySQL, `substring` with a start before the text, or with a negative length. `u << 40`. | Tried: they give MySQL's values. |
| On MySQL, an order by a computed time goes by milliseconds. | [Refused](../queries/bug-a-computed-time-was-ranked-by-milliseconds.md) |
| Moving a column of a key changes every id. | Read: [a deploy fixes how ids are made](../../decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md). |
| Two subscriptions overwrite each other's totals. | Read: the review refuses an id that lacks the subscription's value. |
| A row past 1,000 groups stays in its first ones. | Read: those count it rightly, and the readers of the others wait. |
| A wildcard reaches MySQL's own schemas. | [Fixed](../mysql/bug-a-wildcard-reached-the-password-hashes.md) |
| `quote_all_identifiers` changes `regclass` values. | Read: each connection turns it off, and a test sets it on the role. |
| `x IN (subquery) AND x = parameter … LIMIT` is refused, and accepted the other way round. | It gives no wrong row. To accept it would admit a new form. |
| `-r` of a `real` gains digits. `hex` of a `SET` is that of its JSON. | The first is the same number. A selected `hex` encodes what tablets would get. |
| On MySQL, `interval '1.5 day'` is not rounded. | That is Postgres's syntax, which MySQL rejects. |

## Open

**Open.** These were not tried:

- `auth.jwt() -> 'meta' ->> 'orgs' != '[7, 8]'`, since an array's text has no spaces here.
- Under SQL_ASCII, `length` and `position` count characters.
- On MongoDB: `sum` adds BSON timestamps; a double and a `Decimal128` are grouped by the double's shortest text; a field that is stored twice; `tags != 'secret'` has the meaning of `$expr`, and not of `find`.
- Two timed shares and a timed membership may multiply a user's lookups.
- A row of totals that fails in placement, one that a standby crowded out, and one in 1,000 groups with long sort values.
- `ADD UNIQUE` on a MySQL table with no primary key may change which index is its key.
