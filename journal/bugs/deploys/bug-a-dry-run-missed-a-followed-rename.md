# A dry run missed the rows of a followed rename

**Found by** a model, in the test of the operator's tools. After a filter's column was renamed, a dry run said that a deploy takes no row away, and the deploy took them all.

**Cause.** It read the active config by present names, so that had no rows to lose.

**Fix.** It follows renamed columns, as ingest does. [Renamed tables](bug-the-dry-run-counted-a-renamed-table-as-empty.md) came later.

**Test.** `a_dry_run_knows_of_the_rows_that_a_followed_rename_gives`.
