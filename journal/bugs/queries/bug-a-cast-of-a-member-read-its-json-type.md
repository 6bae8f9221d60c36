# A cast of a member read its JSON type, and not its text

A tester of 0.5.0 found it. On MySQL, `CAST(doc ->> '$.n' AS integer) > 0` gave a row that has true, which MySQL casts to 0. On Postgres, a cast to
`numeric` lost the digits after the 15th, and so did its sum.

**Cause.** Casts took the member as a JSON value. The sources cast the text that `->>` gives.

**Fix.** Casts on MySQL, and casts to `numeric` on both, read that text. A cast of `json_extract` is refused on MySQL, which casts that by its JSON
type.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database. The random comparison now casts members of every JSON type.
