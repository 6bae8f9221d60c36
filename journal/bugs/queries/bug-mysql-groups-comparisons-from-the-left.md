# MySQL groups comparisons from the left

The random comparison found it, on its first run with fewer parentheses. `done = n > 1` gave other rows than MySQL.

**Cause.** The grammar binds `>` more tightly than `=`, as SQLite does. MySQL binds both alike.

**Fix.** The form is refused on MySQL. Postgres cannot parse it, so it has no other meaning there.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
