# Selected values misread MySQL's types

- **Found by** a model, in a test with MySQL as its oracle.
- **Showed:** `pay * (1 - hidden)` sent the pay for a set `BIT`, and `nullif(level, 'secret')` sent `Secret`. Two ids that had a zero date in them were one row.
- **Cause:** Within a selected value, only the conditions of a `CASE` had the source's meaning.
- **Fix:** So do comparisons of collated text, whatever takes bits for a number, and the dates in an id.
- **Test:** `selected_values_follow_bits_collations_and_zero_dates_on_mysql`.

Giving all of a selected value that meaning would change the numbers that apps get from PowerSync Service.
