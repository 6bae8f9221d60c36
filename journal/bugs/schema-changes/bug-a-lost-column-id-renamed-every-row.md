# When `id` was dropped, `*` gave every row another id

**Found by** a tester of 0.5.0. `jobs` had the key `row_no` and a unique `id`. Once `id` was gone, tablets got every row again under its `row_no`, so queued uploads named other rows.

**Cause.** `*` fell back to the key whenever there was no `id`. On MySQL, moving a column of the key reordered every id in the same way.

**Fix.** [The table keeps its id rule](../../decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md). Without the column its readers are held, as the manual always said.

**Cost.** None.

**Test.** `row_ids::a_table_that_loses_its_id_is_held_until_it_has_one_again`.
