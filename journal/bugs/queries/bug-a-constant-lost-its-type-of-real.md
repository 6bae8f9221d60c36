# A constant that was cast to a real was computed with exactly

**Found by** the random comparison, in about one query of 40,000. `n * 0.1::float8 <= 0.3` gave the row with 3, which Postgres does not. On MySQL, `n * 1e-1` did the same.

**Cause.** The compiler folds a constant before the source is known, and kept only its value. Any constant with a point then passed for an exact number.

**Fix.** A constant's mark, which already told `true` from 1, also says how a real was written. Folding passes the mark on, and the table of types reads it by the rules of the other operands' source.
That replaced the special refusal for rounding what is made of `1e2`.

| Option | Fault |
| --- | --- |
| Refuse the form | Tried before. It held `bytes / 1024::float`, which is usual. |
| Leave the cast unfolded | It changes fingerprints, so a config in service would keep the extra rows or download everything. |

**A wrong guess** was that MySQL compares a `bigint` with `1e18` as reals. It makes an integer of the constant, so that comparison stays refused.

**Cost.** The upgrade's comparison of computed values mends the rows. Both spellings have one fingerprint, so a config that has `n * 0.1` and `n * 0.1::float8` is refused, and held if it is in service.
So is a form that the source itself rejects for a real, such as `n % 2::float8`.

**Tests.** `meaning::random::reals`, and `a_table_is_compared_again_once_its_constant_has_become_a_real`.
