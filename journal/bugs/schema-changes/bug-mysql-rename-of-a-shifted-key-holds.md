# On MySQL, one ALTER that renames a key's column and shifts it holds tablets, and the advised deploy renames every row

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** On MySQL a key's columns are paired by their order among the columns that have kept their names, so a new column before them does not matter. A description now lists every unique index, and a rule fits while its columns are any of them. That also ends a sibling: on a table with no primary key, `ADD UNIQUE` could make another index the key, and so hold the query.

**A wrong first fix** paired the names that had gone with the new ones, in the index's order. A tester showed that chained renames then swapped rows' ids, and that a new key passed for a renamed one. Now a renamed column must keep its kind of type and its place, and several must also keep their order in the index. Anything else is held.

**What is left.** A new column of the same type in a dropped key's place passes for a rename, and a swap of two key columns' names passes for a move. The binlog's DDL [now tells](bug-mysql-key-swap-changed-the-ids.md).

**Tests.** MySQL's `keys::`.

**Promise.** docs/schema-changes.md > Ids: ids stay "even if you rename or reorder the key's columns". Regression of 20a6f1a4; minor, since it holds and serves nothing wrong.

**Steps.** `k (org, n, v, PRIMARY KEY (org, n))`, `SELECT * FROM k`, then `ALTER TABLE k ADD z int FIRST, RENAME COLUMN n TO m`.

**Seen.** Tablets get no commit until an operator acts. `status` advises `SELECT *, "org" || '.' || "m" AS id`, which turns the id `[1,11]` into `1.11`, and does not warn about queued uploads. A key of one column is held too.

**Cause** (read). `IdReview::follow_renames` in schema/ids/mod.rs follows a column by its number, which on MySQL is its place. `select_an_id` advises `||`, and not the form that the ids have.

**Control.** The same changes as two statements pass. **0.5.0** goes on with the same ids (seen in a side-by-side run).
