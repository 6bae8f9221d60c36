# A copy that read what it had not described

Found by an independent test of Postgres as a source, by a model, on three roads.

## How it showed

| During a copy | Afterwards |
| --- | --- |
| `CLUSTER`, `VACUUM FULL` or a swap by `RENAME`, in a first copy | Two live PUTs for one row. After its delete, up to 67,637 rows of an empty table reached every fresh tablet. |
| `ATTACH PARTITION`, read through the root's grant | The same in a first copy. In a later one, a keyed row was counted twice, and its delete only counted down. |
| A new `INHERITS` child, under column grants | The whole family was stored as the child's rows. |

Checksums matched, and `status` showed nothing.

## Cause

A snapshot fixes rows, but Postgres plans by the present catalog, and readers give up their locks. The check of the
table's file ran after the query, when its rows had gone on in chunks. A query through a root had no limit to the
described partitions, and resumed by `OFFSET`. A child was told from its family by partition bounds, which it lacks.

Ingest then trusted that each row comes once: a first copy looked no row up, and a recount believed its count.

## Fix

- Each query carries a guard, a one-time filter that Postgres evaluates under the query's locks and before its first
  row. It fails if the name, a file or a column's name has changed. The last also covers columns that swap names during
  a copy, and swap back before the next description.
- A query through a root or parent names its heaps by `tableoid`. Column grants do not allow that. There the guard
  compares the root's partitions, and a child is not read through its parent at all. Nor is one with a needed column
  that the parent lacks, which used to fail for ever as "changed while it was being read".
- A first copy keeps a Bloom filter of its keys, and looks up any row that may have come before. A row with a key
  counts as one, and its delete removes it whatever count an earlier release stored.

## Designs that were dropped

| Design | Why not |
| --- | --- |
| Lock, check and read in three statements | `ATTACH` does not conflict with a reader's lock, so it can commit between the last two. |
| A cursor, then the check, then `FETCH ALL` | Postgres spools the whole result first, and with column grants that is the whole table. |
| Look up every row of a first copy | The row index has no filters, so each new row would read a block of every run. |
| Ask the Bloom filter in the workers | They run out of order. The later of two arrivals could be the one that is taken for new. |

## Cost

A first copy hashes each key and touches one word of a 32 MB filter. Past 33 million rows of one table, its workers look
every row up. With only column grants on a root, a new partition restarts a running copy. A child under column grants
needs its own.

## Tests

`snapshot_ddl` in the connector's tests, and `a_row_that_a_copy_gets_twice_is_put_once_and_goes_at_its_delete`. Each
failed before. A test that stalled the log and ran `CLUSTER` passed on the old code too, and was not kept.
[Stray rows](../operating/bug-stray-rows.md) covers clusters that have the damage already.
