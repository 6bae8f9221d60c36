# Totals grouped by a boolean, in the form that the product advises, are refused, and do not start on an empty disk

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** The review without column types now leaves that cast to the review with them. Test: `an_id_may_have_the_digit_of_a_boolean_before_the_columns_are_known`. A cast of an integer is still refused: drop the cast.

**Promise.** A sound config of 0.5.0 goes on working. The changelog and `validate` both say to write `CAST(flag AS integer)` for a boolean in an id. Regression of cf0bf774. No wrong rows.

**Steps.** On 0.5.0, serve
`SELECT crew || '.' || CAST(done AS integer) AS id, count(*) AS n FROM jobs AS totals GROUP BY crew, done` (`done bool NOT NULL`). Upgrade. Deploy the same with one more stream. Then start the node on an empty disk.

**Seen.** The config in service goes on. But `validate` and the deploy say "two groups can have one id, since it is computed from what they are grouped by", which is false. On an empty disk the node is still unready after 20 s ("no sync config is active yet").
The advice goes in a circle: `crew || '.' || done` is told to write `CAST(done AS integer)`, which is told to use just the grouped value. `CAST(done AS integer) AS id … GROUP BY done` is refused too.

**Cause** (read, not proved). crates/ingest/rules/src/review/totals.rs has an exception for this form, `is_a_digit`, but it needs `typing.of(value).of.sql == Sql::Boolean`. Probably the review first runs without column types, where that is `Unknown`. The separator check below it does excuse `Unknown`.

**Control.** `GROUP BY crew, CAST(done AS integer)` passes all steps. **0.5.0** accepts and serves both.

**Also.** `CAST(ch AS integer) AS id … GROUP BY ch` is newly refused on Postgres although `ch` is an integer. On MongoDB (integers in `ch`) that query is held after the upgrade; there a real could truly clash. Each seen once.
