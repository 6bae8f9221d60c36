# A constant in the year 9999 changed what its neighbours matched

## How it showed

About 200 conditions were compared with Postgres, on every pair of 13 dates. `d IN ('9999-12-30', '9999-12-31')` and
`d NOT IN ('9999-12-30', 'infinity')` both gave out the rows of `infinity`. `CASE WHEN d > e THEN code END = '0000'` ordered far dates wrongly.

## Cause

A stored config must still find `infinity` [by the text that tablets get](bug-infinity-was-the-end-of-9999.md). So a comparison with any constant that
starts with `9999` or `0000` read every column below it as synced. That reached the other items of a list, the value that `nullif` passes on, and
conditions nested in an operand.

## Options

| Option | Fault |
| --- | --- |
| Mark every such constant as finite in new configs | A deploy would give new buckets to any definition with `pin = '0000'` |
| **Narrow it when binding** | Chosen. No fingerprint changes. |

A list or a `nullif` now counts only the two days that an infinity can equal, unless it tests a part of the text. An operand is converted as a whole, and
the conditions in it decide for themselves.

## Tests

`time::a_constant_near_the_end_of_9999_does_not_change_what_its_neighbours_match`, and five more conditions in `extreme_keys`.

The same comparison found that `bucketsync test` refused a row with a date that is BC or after 9999, and took it for text if no type was declared.
It now reads them, which `app_tools::a_test_sees_claims_subscriptions_its_own_rows_and_the_time` covers.
