# A migration does not refit the active config, so a grant gives other rows and a denial misses, until the leader restarts

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Fix.** Each review asks whether the active config has outgrown its fit, and then deploys it again. The test is in ingest's `tests/postgres/fits.rs`, and failed before.

At first the old fit served the new table until that deploy ended, and for good if another deploy was waiting for its migration. Now `schema/fits.rs` holds the readers of each table that is new or has other types, while the fit is outgrown. A table that has not changed is not held, so an upgrade that only brings a new kind of fit holds nobody. Beside a pending deploy, the active config takes its new fit in place, under a repair. That also ends a leak of 0.4.1 that a waiting deploy carried through the upgrade. The test is `no_checkpoint_serves_a_new_table…`, which failed before.

- **Promise:** S1, Q1, Q3, R10, and P10/P19: after every migration, "including one that creates a table which a query names", a query means what it means in the source, or is held.
- **Steps, Postgres** (the node starts before the app's first migration, as under Compose):
  1. Start one node on an empty database with `FOR ALL TABLES`, and two streams: `SELECT id FROM docs AS own WHERE acl ->> 'owner' = auth.user_id()` and `SELECT id FROM docs AS levels WHERE acl ->> 'level' = auth.parameter('level')`.
  2. `CREATE TABLE docs (id int PRIMARY KEY, acl jsonb)`, with `(1, '{"owner": 7, "level": true}'), (2, '{"owner": "7", "level": 1}')`.
  3. Sync as `sub: "7"` with the claim `level: 1`.
- **Steps, MySQL:** serve `SELECT id FROM docs WHERE id NOT IN (SELECT doc FROM bans WHERE badge = auth.parameter('badge'))`, with `bans.badge varchar` and a ban `('12', 'b')`. Run `ALTER TABLE bans MODIFY badge int`. Sync with the claim `badge: "12-B"`, which MySQL takes for 12. Creating the denial's table late does the same, even when other synced tables exist.
- **Seen:** on Postgres the tablet lacks its own doc 1, and has doc 1 in `levels`, which the source does not give. On MySQL it has the banned doc. `status` has no problem and `verify` passes. A plain restart deploys the config again by itself, and the rows change to the right ones. 2 of 2 each.
- **Cause (read):** the `Fit` (`has_text_members`, `compares_as_mysql`) is chosen from the tables at the deploy. `Plan::best_fit` (crates/ingest/rules/src/fit/mod.rs) gives none if no table is described, and `should_compare_as_mysql` goes by the column's present type. Only a *pending* config is refitted at a review (`plan_to_refit`). The active one is refitted by `seal_active_config` (crates/ingest/core/src/deploy/mod.rs), which `checked_for_seals` lets run once for each version and term, and `faults::review` does not hold a query whose fit is out of date.
- **Controls (pass):** the same migrations before the node starts.
