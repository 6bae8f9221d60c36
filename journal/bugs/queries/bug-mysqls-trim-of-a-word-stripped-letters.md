# On MySQL, `TRIM(LEADING 'word' FROM …)` stripped letters, and gave a user other users' rows

**Found by** a tester of 0.5.0.

**How it showed.** `trim(leading 'user:' from owner) = auth.user_id()` gave Ann the rows of `user:susann`.

**Cause.** MySQL removes the whole string. We removed each of its letters, as Postgres and SQLite do, and the table of functions admitted any second operand.

**Fix.** On MySQL that operand must be a constant of one letter, where all agree. The refusal prints a `CASE` with `substring`. An operator with MySQL's meaning was not built.

**Test.** `trim_takes_only_one_letter_on_mysql`. It failed before.
