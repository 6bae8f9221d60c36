# A valid config with a time window or an array of readers is refitted for ever: the deploy never ends, and a first start never gets ready

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Fix.** The fit that a config needs is always asked of its unfitted plan (`Deploys::unfitted`), so a refit reaches its end in one step. The test is in ingest's `tests/postgres/fits.rs`, and failed before.

- **Promise:** O1 (if `validate` finds no error, a node can start and become ready), S7 and L4 (a deploy ends), O3 (`status` says what is wrong), H10. Plain use, with no fault. A deploy that narrows access never takes effect.
- **Steps, one Postgres** (`one-postgres`, `one-postgres-first-start`): a database with the collation C. Deploy, or start with, `SELECT * FROM t WHERE v = lower(auth.user_id()) AND ends > now()`. `lower(auth.user_id()) IN tags` does it too, and so do `upper` of a claim and a time window in two different streams.
- **Steps, beside MongoDB:** one node. `directory` is MongoDB, with `members {who: "ann", org: 1}`. `s1` is Postgres, with `t (id int PRIMARY KEY, org int, v text, ends timestamptz, readers text[])`. The config in service is
  `SELECT * FROM t WHERE org IN (SELECT org FROM "directory.app".members WHERE who = auth.user_id())`.
  - `deploy`: deploy it with `AND ends > now()`.
  - `array`: deploy it with `AND auth.user_id() IN readers`.
  - `first-start`: start on empty disks with the first of those.
- **Seen:** `validate` and `deploy` accept the config. The leader then logs "deploying a sync config version=N new_definitions=0" 10 to 20 times a second for ever, each with a log entry of some kB and a restart of the copies. The old config stays active, and `status` lists no problem at first. In a fuzz run it came to say "94 s behind the source". On a first start the node never becomes ready. With one Postgres the loop is faster (1,537 rounds in 30 s), and `status` wrongly sends the operator to look for a lock in `pg_locks`. Every run (one Postgres 7 of 7 over six configs, deploy 2 of 2, first-start 2 of 2, array 1 of 1). The loop also shows with a MySQL shard, and with a Postgres directory beside a MySQL and a MongoDB shard.
- **Cause (read):** `Deploys::plan_to_refit` (crates/ingest/core/src/deploy/mod.rs) compares `pending.fit` with `best_fit` of the *fitted* plan, and then refits from the *unfitted* one, so it loops if the two differ. Here they do. The MongoDB fit (`keep_booleans` in crates/ingest/rules/src/fit/booleans.rs) appends a flags argument to `auth.user_id()`'s extraction. `Input::is_text` (fit/members.rs) wants exactly `[Claims, "sub"]`, so it turns false, and `needs_text_members` then holds for any SQL query whose key is a `Field::Element`, as an array's or a time window's is. With one Postgres, the fit for the collation C turns `Lower` into `AsciiLower`, which `Function::makes_text` (expr/function.rs) does not list, so `is_text` turns false in the same way. The stored fit keeps `has_text_members: false`. Asking `best_fit` of the unfitted plan would end every such loop.
- **Controls (pass):** `AND v = 'a'` instead; the same time window with a Postgres directory; on one Postgres, the same query without `lower`.
