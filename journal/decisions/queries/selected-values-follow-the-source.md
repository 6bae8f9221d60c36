# Selected values follow the source

## The problem

The [closed table](one-closed-table-of-types.md) judged conditions, keys and masks, and left other selected values to SQLite's operators, so that apps would keep PowerSync's values.
The random comparison counted 12,089 differences in 535,788 queries for that. `CAST(2.7 AS integer)` was 2, `fee::numeric` 0, and `replace` on `citext` hid less than it was written to hide.
Ids were reviewed by the table but computed by SQLite, so `score::integer AS id` was wrong too. Some forty rare forms had an excuse of their own.

## Options

| Option | Judgement |
| --- | --- |
| Keep the values, and warn | A warning is no fix, and a mask cannot be told from any other function. |
| A setting for PowerSync's values | No config that has to match PowerSync needs it: the one with computed values passes by being named. It would have kept a second evaluator of types alive. |
| Lower the whole value as a condition is | `coalesce(updated_at, created_at)` would send a stand-in for infinity, and `doc ->> 'public'` the text 'true', which an integer column of the app reads as 0. |
| **Lower what computes. What only passes a value on keeps the form that the column has.** | Taken. One function, `sent`, turns the result's stand-ins into what tablets get. |

Functions that no source has, such as `base64` and `unixepoch`, read the column as tablets get it. `hex(column)` is the only way to sync a blob, so it is never refused as a whole selected value.

On the four default seeds, the first build left 21 selected values different in 32,756 queries on Postgres and MySQL. 18 were a JSON object without its spaces. That is how members have always been sent, and respelling
them would send rows again for nothing, so the judge now compares such text as JSON. The others were a UUID constant in a choice, which is now respelt, and arithmetic on a choice of MySQL's enums, which is refused.

A value is wrapped in `sent` only if the table changed an operator or a column has stand-ins. An upgrade compares just those tables with the source, so `'T-' || id` costs nothing, and no bucket is renamed.

## The rare forms

| Form | Now | Why not otherwise |
| --- | --- | --- |
| MySQL's `hex` of a number, infinity less infinity, a real cast to `numeric`, `lower(a) = 'é'` under the collation C | Exact | The binder has all that it needs. I guessed that MySQL's `hex` rounds a half up. It does for a `DECIMAL`, and rounds a `DOUBLE` to even. |
| MySQL's `length` of text | Refused, for `char_length` | Bytes depend on the character set, which a column's description lacks. |
| A cast to Postgres's `real` or MySQL's `float` | Refused, for `double precision` | Both spellings have one fingerprint. Two meanings for it would let a deploy keep stale buckets, and a new one would rename them. |
| `ILIKE` on `char(n)`, `ILIKE 'É'` under C, `CAST(… AS date) + 2` on MySQL, a claim in a list of a column and a constant | Refused | The compiler has taken them apart before any type is known. A note in the query tells the review what was written. |
| Arithmetic on constants | Refused if decimal or the source's division gives another number | Constants are folded into the fingerprint. `60 * 60` and `0.5 * 60` still work. |
| A boolean as text in an id | Refused, for a cast to integer | Writing 'true' would change ids under apps that upload by them. The cast keeps them. |

## What still differs

- An id spells a timestamp, a real or MySQL's decimal as tablets get it. The source's text of the first two depends on the session.
- `CAST(… AS text)` of `inet`, a range and the like is the text that tablets get, and `hex` of text reads UTF-8. Refusals name both as the way out.
- On MySQL, `day + 2` beside a `CAST(… AS date)` counts days, and a selected choice between a number and a time has the time as tablets get it.
- A claim that is a number counts as one in an order beside text that spells a number. A denial by the claim "07" also denies a JSON element "7".
