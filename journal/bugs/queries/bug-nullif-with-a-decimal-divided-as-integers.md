# `done / nullif(total, 0.0)` was divided as integers

**Found by** a tester of 0.5.0.

**Cause.** `nullif` had the type of its first operand. Postgres gives it the type that the operand has after it has been converted for the comparison.

**Fix.** An integer beside a decimal gives a decimal.

**Test.** `nullif_of_an_integer_and_a_decimal_is_a_decimal`. It failed before.
