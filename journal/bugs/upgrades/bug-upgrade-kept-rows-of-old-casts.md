# The upgrade kept rows that a cast of `char(n)` had let through

**Found by** a tester of the fixes that followed 0.5.0. After the upgrade, `code::text NOT LIKE '%b'` still gave the row that Postgres excludes, to fresh tablets too.

**Cause.** A table was checked once only if its queries called a function from a list of those whose meaning had changed. Later fixes changed more, and the list was not kept up.

**Fix.** There is no list. A table is checked once if any query on it has a condition or computes a value. That also settles a lead on a constant of the type `time`, which the list had missed.

**Cost.** Most tables are read once after the upgrade. Their readers wait only if a row differs.

**Test.** `upgraded_rows::a_row_that_a_cast_of_release_0_5_0_let_through_leaves`.
