# On MySQL, one ALTER that renames a key's column and shifts it holds tablets, and the advised deploy renames every row

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** On MySQL a key's columns are followed by their order in the index, which no move of a column changes. A description now lists every unique index, and a rule fits while its columns are any of them. That also ends a sibling: on a table with no primary key, `ADD UNIQUE` could make another index the key, and so hold the query.

**Cost.** One statement that drops a column of the key and adds a new column in its place passes for a rename.

**Tests.** MySQL's `keys::`.

**Promise.** docs/schema-changes.md > Ids: ids stay "even if you rename or reorder the key's columns". Regression of 20a6f1a4; minor, since it holds and serves nothing wrong.

**Steps.** `k (org, n, v, PRIMARY KEY (org, n))`, `SELECT * FROM k`, then `ALTER TABLE k ADD z int FIRST, RENAME COLUMN n TO m`.

**Seen.** Tablets get no commit until an operator acts. `status` advises `SELECT *, "org" || '.' || "m" AS id`, which turns the id `[1,11]` into `1.11`, and does not warn about queued uploads. A key of one column is held too.

**Cause** (read). `IdReview::follow_renames` in schema/ids/mod.rs follows a column by its number, which on MySQL is its place. `select_an_id` advises `||`, and not the form that the ids have.

**Control.** The same changes as two statements pass. **0.5.0** goes on with the same ids (seen in a side-by-side run).
