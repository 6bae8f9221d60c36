# The dry run says that nobody gains or loses a row when `= 1` becomes `= true`, and the deploy then gives and takes rows

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** S10: the dry run counts rows exactly, and "says that nobody gains anything only if the queries prove it". On a terminal `deploy` therefore does not ask, and the manual's `jq` check passes.
- **Steps:** one node on MongoDB, with `docs` `{_id: 1, shared: true}`, `{_id: 2, shared: 1}` and `{_id: 3, shared: 2}`. Serve `SELECT _id AS id, * FROM docs WHERE shared = 1`, and sync a tablet. Run `deploy --dry-run` with `shared = true`, the edit that `status` asks for. Then deploy it, and sync again.
- **Seen:** "kept 0 0 … This takes no row away. This gives no user anything new." The tablet then gains doc 1 and loses doc 2. 2 of 2.
- **Cause (read):** a constant's mark changes neither `Expr` equality nor the fingerprint (crates/ingest/rules/src/expr/mod.rs, `Literal`). The deploy makes up for that with `Plan::may_write_otherwise`. The dry run never asks it: `Tally::differs` (crates/ingest/core/src/inspect/tally.rs) skips a definition whose fingerprint is kept, and `is_within` (crates/ingest/rules/src/deploy/access.rs) compares filters without marks. By the same code it misses MySQL's `json_extract(…) = true`, and any change of fit. deploy-misses-true-for-1-beside-another-edit has the same root.
- **Control (passes):** a change to `shared = 2`.
