# Backslashes and substrings had SQLite's meaning

It was known, and a tester of 0.5.0 showed the leak. On MySQL, `path != 'hr\\pay'` gave the row that it excludes. On Postgres, so did `substring(code,
length(code) - 3) != 'hr'` for a short code.

**Cause.** A constant is read before the source is known, and the table of operators admitted any computed start.

**Fix.** On MySQL, a constant that MySQL would read otherwise is refused, and the refusal prints it as `E'…'`, which has one meaning. Each source has
its own operator for a start below 1 and a negative length. On a node and on MongoDB, such a value fails.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database. The random comparison draws computed starts.
