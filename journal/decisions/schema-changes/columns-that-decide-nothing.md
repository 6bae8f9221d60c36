# Columns that decide nothing

## The problem

Any column that a query named and the table lacked held its definition until an operator acted. That rule came from a real
leak: with NULL in its place, `WHERE NOT private` hands out every row. But `ALTER TABLE assets DROP legacy`, under
`SELECT id, name, legacy`, froze every table on every tablet that read `assets`, revocations included. A rule against leaks
had become a way to keep a revoked user's rows on their tablet.

## What may carry on

| Option | Outcome |
| --- | --- |
| Read any missing column of the `SELECT` list as NULL | Leaks. `iif(private, NULL, body)` and `ifnull(redacted, body)` both give out `body`. |
| Carry on only for a bare column | Safe, but `upper(name)` or `created::text` still freezes everything. |
| **Leave out each value that is made from the missing column** | Chosen. No expression is ever evaluated without one of its inputs. |

Leaving a value out cannot leak, so sorting columns into "passes through" and "masks" only decides who waits, and a mistake
in it is harmless. A column counts as a mask if it is in the condition of a `CASE`, `coalesce` or `nullif` whose result
reads another column. Holding there is for the user's sake: otherwise dropping `private` would take `body` off every tablet.
A value that is left out still keeps its name from `*`, or the raw column would take the place of its own mask.

## A leak that was there already

`SELECT *, '***' AS ssn` names no column at all. After `RENAME ssn TO tax_id`, nothing was missing, nothing was held, and `*`
sent the numbers. We found it by listing every way in which a name can reach a tablet, not by a test. The former name is now
remembered, and `*` leaves that column out for any query that masks the former name.

Former names belong to the table and not to a definition. The first design kept them by definition, as withheld columns are
kept. But any later edit of the query makes another definition, which would have known nothing and leaked. A new partition
is a table of its own too, and takes its relatives' names for the same reason.

They are kept as pairs of names, and moved on by column number at each review. The stream gives no numbers, and each
partition numbers its columns differently. A name that another column takes is no longer followed, as in SQL, so swapped
names behave as before. `id` under `*` was a third case: after a rename every row had the empty id, and now it holds.

## Not holding for the copy either

A followed rename changes no row, so it needs no copy. Three things stood in the way.

- Tuples that were written before the rename come under the old name. They are matched by place, as the existing proof for
  added columns does, and that already gives up if a column was also dropped.
- Large values are kept in the row index by column name. Under the new name each would have been fetched again, with a short
  hold for each. Worse, after `DROP body; RENAME body2 TO body` an old value of `body` could have been found. So they stay
  under the former name, and a background copy moves them when the query stops using it.
- A rename that `*` also reads does change rows, and is still repaired under a hold.

A drop changes every row. Repairing 10 million of them held their readers for 58 s. Building new buckets does not help,
because the old ones cannot be kept in their old shape meanwhile: an updated row has no value for the column. So in a table
of over 50,000 rows the column *fades*. A copy takes it out row by row while checkpoints go on. Every other column is
exact, and a row that still shows it has the last value that the source gave it. The simulation's judge allows just that. If
any column takes the name before the copy ends, the stale values would pass for its own, so the table is then held.

## A column behind a deploy

A large table's new column with a default is withheld until its readers are built again. That rebuild was a deploy of the
same text, so it joined any pending deploy, and waited with it for a migration that might never come. If the pending config
edited or removed the definition, no rebuild started at all. Nothing was due to be copied, so `verify` passed.

Filling the column in under a hold whenever a deploy waits would have been five lines, and a minute's freeze. A rebuild is
now a map from an active definition to its replacement, beside the configs, and either can finish first. `verify` waits for
its copy, and is refused if that fails. We first made a rebuild a problem after 10 s. The benchmark's own log showed that
this raises the alert for frozen tablets at every routine migration, so only a failing one is.

## What the seeds found

The first 96 seeds passed. Three of 13,000 more did not, all on fading, for two reasons. In both the table is now held.

- A commit that waits for a synchronous standby is applied before its DDL can be read. If it wrote the column and then dropped
  it, the rows kept values that no commit had ever shown.
- A new column of the same name was added and dropped between two probes. A checkpoint from its short life showed the old
  column's values as its own.

Random migrations on real Postgres found a third: an inheriting child kept a column that its parent had lost, and went on
serving it. A query through a parent now sees only the parent's columns, by name as well as by `*`.

An independent check then found that a rollback unmasked a renamed column. We had forgotten each former name once no query used
it, so deploying the very fix that `status` asks for, and undoing it, leaked. Keeping every rename for ever would hide columns
from innocent queries. So the cluster remembers each column that a query has ever masked, by its number, apart from the tables
that it follows. That also covers a rename after the mask was taken away, or while no config read the table.
