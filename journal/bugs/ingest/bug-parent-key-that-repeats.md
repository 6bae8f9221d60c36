# A table that was only named like a parent lost users their rows

## Cause

Joins at ingest chose parents by column names, on the belief that a wrong guess costs only speed. But a child is copied for every row under its
parent's key, and a parent has no way back to a bucket of its own. Two ordinary schemas showed it, with the default settings:

| Schema | What happened |
| --- | --- |
| Memberships in `groups (group_id, who)` | The 1,001st member got no row, even after all the others had left. A 40 kB row was left out for some members. |
| `orders` with the key `(tenant, id)`, where the row and the order each test `tenant = auth.user_id()` | Each child was filed under every tenant that had that `id`. 110 children and 1,100 orders made 111,004 ops, and tenants past the 1,000th got nothing. |

Neither gave anybody another's rows. The tests missed it because their parents' keys were unique, or repeated only in small tables.

## Options

| Option | Why not |
| --- | --- |
| Stricter names | `id` itself repeats across tenants |
| Let every parent fall back to a bucket, as a share does | Every child is stored twice. In the middle of a chain, a request would have to list all its parents again. |
| Raise the limit | The copies still grow with children times members |
| Check the source's key when deploying (chosen) | A unique column that is not the primary key proves nothing, since the description lists no other index |

A key that fails the check is stored with the config, so every node still plans alike. Its table is joined as a table of shares, which can
fall back. A first config is stored before the source is described, so the check follows each review of a pending config, and replaces the plan under the
same version. A link that is in service is not checked again, so a migration that makes its key repeat still meets the limit, and `status` names the row.

The check alone would have left the tenants' schema with shares. So two columns that must equal the same input now join the link's key.
The same case makes 1,214 ops.

## Tests

`joins::a_table_is_no_parent_by_a_column_that_is_only_named_like_its_key` and `joins::a_child_is_filed_under_its_own_tenants_parent_alone`.
