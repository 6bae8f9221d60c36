# A rollback, or the deploy of a table's new name, forgets how ids are made, and empties tablets

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** Each config's id rules are stored under its text, and a name that is new takes the rule of the rows that it replaces. [The decision](../../decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md) has the options.

**Tests.** In ingest's `row_ids`: `a_rollback_brings_back…`, `a_table_keeps_its_ids_under_any_name…` and `a_table_that_is_dropped_and_made_again…`. All three failed before. The last shows a sibling that nobody had reported.

**Promise.** Issue 75, invariants 1 and 3 (a deployed config has one stored meaning, which a rollback uses; a deploy fixes how an id is made). docs/schema-changes.md > Ids: "If a table had no column `id` when `SELECT *` was first deployed, its ids stay those of its key". A hole in 20a6f1a4: new-id-column-empties-tablets comes back. No fault needed.

**Steps.** `k (n int PRIMARY KEY, v)`, 100 rows, `SELECT * FROM k`. `ALTER TABLE k ADD id text`. The tablet rightly keeps the ids 1..100. Then either:
- **rollback:** deploy `SELECT *, id FROM k` (the manual's step 2) or `SELECT n AS id FROM k`, and run `rollback`;
- **rename:** `ALTER TABLE k RENAME TO k2`, and deploy `SELECT * FROM k2 AS k`, as `status` advises.

**Seen.** With `id` still NULL, the tablet has **0 of 100 rows** after the rollback or the deploy, and `status` names left-out rows. So a step 2 that came too early cannot be undone by `rollback`. With `id` filled, the `*` config now gives `u1`... in place of `1`..., with a clean `status`, so queued uploads name ids that are gone.

**Cause** (read). crates/ingest/core/src/schema/ids/mod.rs, `agree`: pins count only `if self.is_served(name)`, that is, while an *active* query leaves its ids to `*` under that very name. The rule is not part of the config's `Meaning`, and does not follow a table's rename. Both paths fall to `first()`, which takes the column `id`.

**Controls.** A rollback of a filter's edit keeps the ids; so do the rename and deploy when the new column has another name.

**0.5.0** is worse: there the `ADD COLUMN id` itself changes the ids. Not a regression.
