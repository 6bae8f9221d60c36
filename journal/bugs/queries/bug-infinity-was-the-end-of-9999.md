# Infinity was the end of 9999, and no claim could name a far date

## How it showed

A grant keyed by `infinity` gave the rows of 31 December 9999. A key that a function computed, such as `date_trunc('month', at)`, was the same
for every time after 9999, and for every time BC. And since [stand-ins became keys](bug-stand-ins-as-keys.md), a denial by
`blocks.day = auth.parameter('day')` no longer applied when the claim was `0100-01-01 BC`, which gave out rows.

## Cause

Tablets get `infinity` as the end of 9999, and conditions read that text. A far time's stand-in was that text too, with a suffix. Functions
skipped the suffix, and no claim has one.

## Options

| Option | Fault |
| --- | --- |
| Read Postgres's own text | `12000-01-01` sorts before `2024`, and BC runs backwards. Teaching `<` about that would reorder part numbers in text columns. |
| Keep a text stand-in, and write it into keys as Postgres's text | A user could take the stand-in as their name, and get the buckets of a user called `infinity` |
| Convert the claim | A route has no types, and a text column may hold the same words |
| **A blob that carries Postgres's text** | Chosen. It equals that text and is filed under it. No text can pass for it, and ordinary values never reach its code. |

Functions of time now count in 128 bits. A far time is moved by whole cycles of 400 years into the years that `jiff` has, and back again. Weekdays
and zone rules repeat with the calendar, so every step, and the solving for its edges, works unchanged. Elements of arrays of times get the same text,
or a denial by `day = ANY(days)` would have stopped matching `infinity`.

## Constants

A config for PowerSync can only find `infinity` by `'9999-12-31'`. Changing that in an upgrade would lift denials. So a stored config keeps the old
meaning, and a deploy gives the constant Postgres's, with a warning that PowerSync differs. That takes a new language revision, and changes the
fingerprint of only the definitions that have such a constant. `'infinity'` is now accepted. A test of the text itself, such as
`substring(until, 1, 4) = '9999'`, sees what tablets get.

## Upgrade

No fingerprint changes. Tables that could be affected are checked once in the background, and only rows keyed by an infinite or far time move.
Until a node of 0.3.0 is upgraded, it finds no bucket for such a lookup result.

## Tests

`extreme_keys::infinity_and_far_times_stay_apart_in_constants_functions_and_arrays` and `a_claim_can_name_a_far_date` compare with Postgres.
`time::a_stored_config_still_finds_infinity_by_the_end_of_9999` covers the constants.
