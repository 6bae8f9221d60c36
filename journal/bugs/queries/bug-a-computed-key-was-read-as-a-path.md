# A computed key that starts with `$` was read as a path

**Found by** a tester of 0.5.0, for [the user's id](bug-a-user-id-was-read-as-a-path.md). It stayed for any other text: with `$.ann` in the column `name`, `acl ->> name` gave Ann's entry.

**Cause.** An arrow and `json_extract` compile to one function, which looks at the selector's first character when it runs.

**Fix.** The query decides, and not the value. After an arrow, the compiler wraps any computed text in `key(…)`, unless the query has written the `$` itself. On Postgres that last form is refused, as a constant path is.
The user's id goes through the same function, which replaced a flag.

**Configs in service keep the path.** An earlier attempt changed them at the upgrade, and lifted a denial whose path came from a claim on purpose. Nothing tells that config from one that means a key, and either meaning gives the other one more rows.
So this follows `matches`: `status` lists the queries, and the next deploy must choose. To fail each row on which the two readings differ would be safe for both, but would empty the tablets of the first kind at an upgrade.

**Cost.** With `matches: source`, a query whose key is computed from its own row gets new buckets once.

**Tests.** `a_computed_key_is_no_path`, and `a_config_in_service_reads_a_computed_key_as_a_path…`.
