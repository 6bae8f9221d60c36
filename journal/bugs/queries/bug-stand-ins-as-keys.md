# NaN and far times matched the wrong key

## How it showed

With `p IN (SELECT key FROM members WHERE who = auth.user_id())`, a user whose key was NaN got the rows of `Infinity`, and not their own.
A time after the year 9999 did the same, and one that is BC got the rows of `-infinity`. A denial by such a key denied nothing of its own.
It was so with and without joins at ingest, and in 0.3.0.

## Cause

An [earlier fix](bug-comparisons-unlike-postgres.md) had conditions read the nearest infinity in place of these values. A lookup's results
were read that way too. A bare key was not, so that a stand-in could never equal a parameter: it was NULL, and the row was in no bucket.
But one lookup's result is the next one's key.

## Options

| Option | Outcome |
| --- | --- |
| Results read NULL, as keys did | Grants would only miss rows, but a denial would miss them too. |
| Fail the row | Safe, but a denial whose key is unknown holds for every user, and `expires > claim` on a far time would stop working. |
| Keys read the infinity too | Each user gets their rows, and those of every other such value. |
| NaN as the text `NaN` | It sorts and matches rightly, but counts as 0 in arithmetic, so `f * 2 < 5` would pass it. |
| **A stand-in of its own for each value, read by conditions, keys and results** | Chosen. |

NaN is a blob, which sorts above every number, and which arithmetic passes on. A far time is the nearest infinity's text, followed by the
true time as an annotation that sorts, such as `9999-12-31[far=0022000…]`. Parsers of times skip that, so functions see what they saw before.

No other value's key changes, and no fingerprint. After an upgrade, a table is checked once in the background if a float, `numeric` or time column
of it is a key or a lookup's result, or if a condition could tell its stand-ins apart. `deleted_at IS NULL` cannot. Only rows that differ get ops.

## What was left

[A later fix](bug-infinity-was-the-end-of-9999.md) replaced the stand-in of times, and ended both of these.

- `infinity` is still the last second of 9999, and equals it. Tablets get it so, and configs compare with that text. Functions of times, such as
  `date_trunc`, take every far time for that infinity, so a key that they compute still confuses them.
- No claim or parameter equals NaN or a far time. A far `date` used to equal its own text.

## Tests

`extreme_keys::nan_and_far_times_match_only_themselves` compares grants, joins and denials with Postgres, and fails without the fix.
`overlaps::a_table_whose_keys_an_earlier_release_may_have_confused_is_checked_once` covers the upgrade.
