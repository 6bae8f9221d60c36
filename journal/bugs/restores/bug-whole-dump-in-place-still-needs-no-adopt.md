# `pg_restore --clean` of a whole dump still takes commits back with no `adopt`, in two ordinary setups

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** B1; issue 78: "A dump that is loaded in place must wait for `adopt`". docs/failover.md states the narrow test, but the known issues list neither setup.

**Steps.** With the node running: `pg_dump -Fc --no-large-objects`; insert row 3, which a tablet gets; `pg_restore --clean --if-exists`.
- `newer-table`: after the dump, a release added a table and a query of it. This is the usual rollback of a bad release.
- `app-owner`: the app's role, which owns the tables, restores. The publication is the superuser's, so its `DROP` fails and is ignored.

**Seen** (twice each). Row 3 leaves the tablet, and `status` has no problem.

**Cause.** `reload::is_reloaded` wants *all* followed tables gone, and the publication or schema too. `--clean` leaves a table that the dump lacks, never drops `public`, and cannot drop another role's publication.

**Control.** As superuser with no newer table, the tablet keeps its row. **0.5.0** has it too (`on-0-5-0`).
