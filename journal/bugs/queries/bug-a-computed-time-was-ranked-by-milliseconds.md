# A computed time was ranked by milliseconds

A tester of 0.5.0 found it. On MySQL, `ORDER BY coalesce(edited, posted)` was accepted if only `posted` had microseconds, and picked the older of two
posts in one millisecond. So did `posted + interval '1 day'`.

**Cause.** The check read the digits from the one column that a type remembers, and presumed that a computed time has none.

**Fix.** A type carries its digits, and a computed value has the most of its operands. Orders, groups and comparisons all read that.

**Cost.** Such a query is refused until the config sets `timestamp_max_precision: microseconds`.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
