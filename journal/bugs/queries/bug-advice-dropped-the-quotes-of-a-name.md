# Advice dropped the quotes of a name

A tester of 0.5.0 found it. On a Prisma schema, the advised `CAST(userId AS text)` was refused. After a rename, the advised `name AS shopName` was
accepted, and blanked the app's column.

**Cause.** Advice put the bare name into SQL.

**Fix.** `sql_name` quotes a name that has capitals or other characters, or is a reserved word.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
