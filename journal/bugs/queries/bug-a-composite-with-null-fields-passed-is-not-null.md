# `IS NOT NULL` of a composite passed rows whose fields are NULL

**Found by** a tester of 0.5.0.

**Cause.** Postgres tests each field of a composite. We tested the whole value, and nothing in a column's type said that it was a composite.

**Fix.** `TypeModifier::Composite` says so, and the test is refused. `CAST(… AS text) IS NULL` tests the whole value in both.

**Test.** `a_composite_is_not_tested_for_null_as_a_whole`. It failed before.
