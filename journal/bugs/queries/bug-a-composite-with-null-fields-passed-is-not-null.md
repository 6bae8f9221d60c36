# `IS NOT NULL` of a composite passed rows whose fields are NULL

**Found by** a tester of 0.5.0.

**Cause.** Postgres tests each field of a composite. We tested the whole value, and nothing in a column's type said that it was a composite.

**Fix.** `TypeModifier::Composite` says so, and the test is refused. `CAST(… AS text) IS NULL` tests the whole value in both.

**Test.** `a_composite_is_not_tested_for_null_as_a_whole`. It failed before.

**A wrong turn.** A table's database is worked out from its columns' modifiers, and any unlisted modifier meant MySQL. So the new one made each table with a composite column pass for MySQL's. Two other tests
on the same table showed that. The match now lists every modifier.
