# Adding a nullable column `id` took all rows but one off every tablet

**Found by** a tester of 0.5.0. `SELECT * FROM stock` had ids of its key. After `ADD COLUMN id uuid` a tablet had 1 row of 100, with the id `''`.

**Cause.** `*` preferred any column `id` to the key, and a NULL id was written as empty text. A test even expected the empty id.

**Fix.** [The table keeps its id rule](../../decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md), and a NULL id fails its row.

**Cost.** To move to the new column takes a deploy of `SELECT *, id`.

**Tests.** `row_ids::a_new_column_id_changes_no_id_until_a_deploy_names_it`, and `random_keys::`.
