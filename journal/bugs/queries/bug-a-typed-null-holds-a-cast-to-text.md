# The upgrade holds the text of a choice with `NULL::numeric`

**Found by** a tester. 0.5.0 served `(CASE WHEN ok THEN n ELSE NULL::numeric END)::text` rightly, and the upgrade holds its readers. `status` and `validate` name the query.

**Cause.** The NULL [makes the choice a `numeric`](bug-a-text-key-indexed-an-array.md) with no scale, and the text of such a number is refused.

**It is open.** To ignore the NULL's type would bring back a wrong quotient. A fix needs a type for a `numeric` that is known to be whole, and none was tried.

The tester saw two more needless refusals, once each. The upgrade holds `instr`, `nullif` and `CASE … WHEN` of a `_bin` column's cast on MySQL. A deploy is refused if it has one expression with both `NULL` and `NULL::numeric`.

**Test.** `known_issue_a_null_of_type_numeric_holds_a_cast_to_text`.
