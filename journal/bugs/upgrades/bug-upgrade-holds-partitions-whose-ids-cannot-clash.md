# The upgrade holds tablets on a partitioned table whose ids cannot clash

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** Issue 75: tablets of 0.5.0 keep their ids and buckets where those are right; no needless hold. Regression of 20a6f1a4. No wrong rows.

**Steps.** `r (org, n, v) PARTITION BY LIST (org)`, no column `id`, `SELECT * FROM r` on 0.5.0. Either
- `unique-on-parent`: the parent has `UNIQUE (org, n)`, and each partition uses that index as its replica identity; or
- `key-on-each`: each partition has `PRIMARY KEY (org, n)`, which includes the partition column.

Upgrade (seen with one node, and with three node by node).

**Seen.** The tablet had all 8 rows. After the upgrade it gets no commit of any table, and no revocation, until a deploy: "rows of public.r1 and public.r2 can have the same (org, n)". Postgres forbids that in both schemas. The advised `a || '.' || b AS id` gives every row another id (`[1,2]` becomes `1.2`), which queued uploads do not know.
docs/sync-config.md lists "partitions whose parent has no primary key" as refused, so this is partly by design; `validate` of the new release does warn beforehand.

**Cause** (read). schema/ids/clashes.rs `share_a_key` accepts only the ancestor's *primary* key (`key_of_ancestor`). It ignores a unique index of the ancestor, and a key that contains all the partition columns.

**Controls.** A primary key on the parent passes; so does a restart on 0.5.0. **0.5.0** serves both correctly.
