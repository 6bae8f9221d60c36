# The id that `validate` advised dropped a time's digits

**Found by** a tester of 0.5.0. `SELECT *` was refused for a key with a `DATETIME(6)`, with the advice `a || '.' || b AS id`. That id had only milliseconds, and a tablet kept 5 rows of 20.

**Cause.** Digits were checked only for a key, and for an id that was one of MySQL's columns.

**Fix.** Each time column in an id is checked, on any database, unless the id has the table's whole key besides. The advice is now `timestamp_max_precision: microseconds`.

**Cost.** None.

**Test.** `row_ids::a_time_that_loses_digits_is_refused_in_any_id`.
