# A deploy that changes `= 1` to `= true` never reaches the rows if it also edits another query of the stream

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Fix.** `edited_tables` compares each query's `Form`: its canonical text, its constants' marks and what the fit does to it. The test is in the rules' `fits.rs`, and failed before.

- **Promise:** S1, S7, C1: after a deploy, a user gets a row exactly when the new query returns it. This is the very edit that `status` and the changelog ask for on MongoDB. Plain use, with no fault.
- **Steps:** one node on MongoDB. `docs` has `{_id: 1, who: "u", shared: true}` and `{_id: 2, who: "u", shared: 1}`. `notes` has ten documents `{who: "u", n: 0..9}`.
  1. Start with one stream of two queries: `SELECT _id AS id FROM docs WHERE who = auth.user_id() AND shared = 1` and `SELECT _id AS id FROM notes WHERE who = auth.user_id() AND n >= 0`.
  2. In one deploy, change `shared = 1` to `shared = true`, and `n >= 0` to `n >= 1`. The command says that the config is active.
  3. Sync an old and a fresh tablet.
  On MySQL the same happens with `json_extract(acl, '$.shared') = 1` and `= true`. The other direction, and `0` for `false`, fail too.
- **Seen:** both tablets have doc 2, which the query no longer gives, and lack doc 1, which it does. It stays so. `verify` finds both rows, and `status` still quotes the old test as the reason why doc 1 is left out. MongoDB 5 of 5, MySQL 4 of 4.
- **Cause (read):** a constant's mark (`true` for 1, `json_extract` for `->>`) is not in the canonical form. For a definition that keeps its fingerprint, `repair_kept_buckets` (crates/ingest/core/src/deploy/upgrade.rs) catches that with `Plan::may_write_otherwise`. The second edit changes the fingerprint, so the definition is an heir instead. `Plan::edited_tables` (crates/ingest/rules/src/deploy/edit.rs) has a shorter test, `writes_alike`, which knows only options, dialect and case. So `docs` counts as unedited, its copy is postponed and dropped, and the predecessor's rows stay. The other clauses of `may_write_otherwise` (`keeps_json_nulls`, `reads_documents`, `has_text_members`) are missing there too.
- **Controls (pass):** the same deploy with the second query unchanged, on both sources.
