# A sum of quotients had 101 digits

A tester of 0.5.0 found it. `sum(minutes / 60.0)` reached the tablet as text of 101 digits, where Postgres gives 21.

**Cause.** Each quotient kept all the digits that the division made. Postgres chooses a quotient's scale from those of its operands, which queries do
not keep.

**Fix.** The sum is refused unless the quotient is rounded, or the divisor is a constant such as 100 that leaves a decimal which ends.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
