# Ordinary forms were refused

- **Found by** a model, in a test of the fixes that refused them.
- **Showed:** Release 0.4.0 served the forms below. After the upgrade their readers were held.
- **Cause:** To refuse was the quickest way to end each difference that the seeded tests found, and some refusals were wider than their case.
- **Tests:** the everyday forms of the seeded tests, and `an_expiry_that_would_count_as_a_window_is_refused`.

| Form | Why it was refused | Fix |
| --- | --- | --- |
| `coalesce(price, qty) > 5`, `CASE … THEN price ELSE price * 0.9 END > 5` | A `numeric` is text, which is above every number | Within one row, it is cast where it is beside a number |
| MySQL's `coalesce(at, '2099-01-01') > other` | As text, a day is below its own midnight | Against a time of the same row, the day is written as its midnight |
| `due - current_date >= 0` on a crew's row | It was taken for [an expiry](../holds/bug-an-expiry-counted-as-a-window.md) | It is a window, as `due >= current_date` is there |

The last stays refused on a joined parent and on a row that must equal `auth.user_id()`. There `due >= current_date` is a grant, which nodes end while the source is away, and the error now says to write that.
