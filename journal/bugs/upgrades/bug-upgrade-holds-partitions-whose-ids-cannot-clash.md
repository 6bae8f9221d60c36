# The upgrade holds tablets on a partitioned table whose ids cannot clash

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** A partition's key counts as unique in each ancestor whose partition columns it contains, at every level between them. Postgres demands that of any unique index on a parent, so one test covers both schemas. The columns come from `pg_depend`, which also lists those within an expression.

**Tests.** `row_ids::partitions_whose_keys_have_every_column_that_divides_them_make_ids`, which failed before, and `upgraded_rows::partitions_keep_the_ids…`.

**Promise.** Issue 75: tablets of 0.5.0 keep their ids and buckets where those are right; no needless hold. Regression of 20a6f1a4. No wrong rows.

**Steps.** `r (org, n, v) PARTITION BY LIST (org)`, no column `id`, `SELECT * FROM r` on 0.5.0. Either
- `unique-on-parent`: the parent has `UNIQUE (org, n)`, and each partition uses that index as its replica identity; or
- `key-on-each`: each partition has `PRIMARY KEY (org, n)`, which includes the partition column.

Upgrade (seen with one node, and with three node by node).

**Seen.** The tablet had all 8 rows. After the upgrade it gets no commit of any table, and no revocation, until a deploy: "rows of public.r1 and public.r2 can have the same (org, n)". Postgres forbids that in both schemas. The advised `a || '.' || b AS id` gives every row another id (`[1,2]` becomes `1.2`), which queued uploads do not know.
docs/sync-config.md lists "partitions whose parent has no primary key" as refused, so this is partly by design; `validate` of the new release does warn beforehand.

**Cause** (read). schema/ids/clashes.rs `share_a_key` accepts only the ancestor's *primary* key (`key_of_ancestor`). It ignores a unique index of the ancestor, and a key that contains all the partition columns.

**Controls.** A primary key on the parent passes; so does a restart on 0.5.0. **0.5.0** serves both correctly.
