# A mask that was deployed before its migration came too late

**Found by** a tester of 0.5.0, a model.

**How it showed.** `SELECT *, phone, '' AS pin` waited for a migration that added both columns. The active `SELECT *` then sent every pin, until the copy ended.

**Cause.** The active config knew nothing of the pending one.

**Fix.** While a config is pending, `*` gives no new column in a query that it replaces by a stricter one. Holding the query was the other option. It would have
stopped tablets for the whole copy, and a migration's own commit is filed before any hold is raised. A list of the known columns is safe against that.

The first version also limited queries that were only being removed. The simulation and `a_new_column_does_not_wait_for_a_deploy` rejected that: a deploy can wait for days, and
says nothing of such a column. So a successor must have a mask on the table, or list its columns under the same name.

**Cost.** Such a query gets harmless new columns only with the new config. A rollback copies the table. MongoDB has no columns to list, and was [covered later](bug-a-pending-deploy-leaked-a-new-field.md).

**Test.** `a_config_that_is_being_replaced_sends_no_column_that_its_successor_hides`.
