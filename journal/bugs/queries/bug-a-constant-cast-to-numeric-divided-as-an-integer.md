# A constant that was cast to `numeric` divided as an integer

The random comparison found it, with fewer parentheses on new seeds. `n / 4::numeric` and `1::numeric / 4` lost their fractions, in conditions and in
selected values.

**Cause.** Constants are worked out before the source is known, and a whole `numeric` becomes an integer.

**Fix.** On Postgres, such a cast is refused in a query that divides integers with a constant. The advice is `4.0`. Another constant would have
changed the fingerprints of stored configs.

**Cost.** A config in service with this form is held.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
