# Beside a mask, `*` is pinned

## The problem

`SELECT *, '***' AS ssn` sent the real values after yet another migration: a wildcard's table was dropped, and its replacement,
with the column as `tax_id`, took its name in the next commit. That was the third round of such leaks, after
[one](../../bugs/schema-changes/bug-mask-comes-off.md) and [another](../../bugs/schema-changes/bug-mask-follows-one-partition.md). Each fix had taught us to follow the masked column through
one more kind of DDL. Two cases were known to be beyond that: values copied to an unrelated name, and a rename before the first deploy.

## Options

| Option | Verdict |
| --- | --- |
| Follow the column through more orders of DDL | A list of what is forbidden fails open. No catalog shows `UPDATE t SET copy = ssn`. |
| Refuse every mask beside `*` | Sound and tiny, but PowerSync accepts such queries, and so did we. |
| Hold the definition at any new column | An ordinary `ADD COLUMN` would stop the fleet. |
| **List what `*` may give** | Chosen. A case that nobody foresaw costs a column, which `status` names. |

## The design, and the guesses that were wrong

A *pin* belongs to a table pattern and a masked name. It is in the state and in the source's record, and never gains a column.
These were found by argument while designing it:

| First guess | What breaks it | Now |
| --- | --- | --- |
| A pin for each definition | Any edit of the query is a new definition, and pins the leak. | A pin that first meets a table leaves out all that other pins leave out of it, found by OID or by name. |
| Names are enough | `DROP nick`, then `RENAME ssn TO nick` | In a table that has been seen, the number must match too. |
| Names and numbers are enough | The same, and then a swap, which has only names | A name that is seen off its column no longer counts for new tables. Readers wait until the record has that. |
| Follow a harmless column's rename by its number | Nothing, but the new name would have to be trusted in swaps | It is left out. Apps lose the old name in any case. |
| Every named value beside `*` pins it | `*, upper(name) AS loud` and `*, id::text AS id` are common, and hide nothing. | Only a constant, or a value that replaces a column. |

One was found by a test. We had dropped the comparison of hidden columns from the judgement of DDL, since a column that leaves `*` is no
longer read. But in `*, nick AS short` it still is, and rows kept a renamed `nick`.

## A mask of a name that the table lacks

A pin does nothing for a rename that came before it. `*, '***' AS ssn` over a table with `tax_id` has just the form of
`*, 'todo' AS kind`. Refusing both would refuse a fair query, so there are two grades. A blank is of use only as a mask, and then `*`
gives only `id`. For other constants the catalog is asked: a rename rewrites the column's row, so the rows that are as old as any are safe.

The first version would have stripped a table when a mask is deployed *ahead* of its column, which is the right way to add a secret
one. So columns that the stream already sends are never suspected.

## What cannot be seen

- Values that are copied into a pinned column, or into its namesake in a new table. A list of columns in the query has the same limit.
- A word such as `'hidden'` as the mask, on a first deploy with no record, over a table that was created with the later name. It is
  byte for byte a query that adds a constant.

## Upgrades

The first review pins the *stored* descriptions, less what was hidden, before it reads the catalog. So no row changes, and a migration made
during the upgrade leaks nothing. An earlier release's masks of tables that are not being read, or that only the record has, become part of
a pin when a query first reads the table. They are left in the record, where a leader of that release looks during a rolling upgrade.
Such a leader must also be [told what the pins leave out](../../bugs/upgrades/bug-an-old-leader-unpins-the-star.md).

## Cost

New columns no longer appear by themselves beside a mask or a constant. The record has each pinned name once for each numbering, and 11 bytes
for each partition. A swap or a dropped column holds readers for one write of the record, beside the copy that it needed anyway.
Adding a column with a default no longer needs a copy.

## Tests

`masks::*` and `random_masks::*` in `crates/ingest/core/tests/postgres`. The second draws renames, copies, swaps, deploys and lost disks,
and fails at any checkpoint that has a secret.
