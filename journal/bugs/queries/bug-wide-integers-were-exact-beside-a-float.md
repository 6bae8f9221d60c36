# Wide integers stayed exact beside a float

- **Found by** a model, in the seeded test that has MySQL as its oracle.
- **Showed:** `id NOT BETWEEN a AND b` gave a row that MySQL withholds, with a float for `a`, 2⁶⁰ for `b`, and one more for `id`. A plain `id != a_double` has the same flaw.
- **Cause:** We compare as SQLite does, exactly. Both sources first make a real of the integer, and MySQL does that to all three values of a `BETWEEN`.
- **Fix:** Within a row, a wide column is rounded when it is compared with a real. Another model found that we had missed lists and `nullif`, which now go pair by pair. Such a `BETWEEN` is refused on MySQL.
- **Test:** `a_wide_integer_is_rounded_beside_a_float_on_mysql`.

`BETWEEN` cannot be made to agree. It is compiled to two comparisons, and so shares its fingerprint and its buckets with `>=` and `<=`, which MySQL reads otherwise.
