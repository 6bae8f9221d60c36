# On MySQL, a grant or a join left out the rows that the collation matches

- **Found by** the random comparison, and known since 0.4.1. A tester of 0.5.0 showed it with the quick start's query.
- **How it showed.** `owner = auth.user_id()` lacked the row of `Ann` for the user `ann`, and a join on `north` lacked `North`. `validate`, `status` and `verify` were clean.
- **Cause.** A grant is a lookup by a bucket's name, which had the text's bytes.
- **Fix.** Keys have [one spelling for all equal texts](../../decisions/queries/grants-by-collation.md). A collation that a node cannot follow is refused, and so is a match of two.
- **Cost.** A config in service keeps its rows, and its next deploy must set `matches`. With `source`, the tables are compared once, and the buckets whose keys have capitals or accents get new names.
- **Tests.** `a_grant_follows_the_collation_on_mysql`, `meaning::spellings`, `fits::a_config_in_service_matches_by_bytes…`, and the random comparison, which no longer excuses it.
