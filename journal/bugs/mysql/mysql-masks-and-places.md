# Masks on MySQL: a place is not a number

## The problem

Beside a mask, `*` knows a column by its name and number. MySQL has no lasting number, so the connector gave its place. That failed both ways:

- `ADD x AFTER id`, a usual migration, shifted every later column, and tablets lost them all. The manual said that readers would be held until
  a deploy. They were not held, and no deploy adds a column.
- `DROP d, RENAME COLUMN secret TO d` gave the masked values the name and the place of `d`, and they were synced.

## Options

| Option | Why not, or why |
| --- | --- |
| InnoDB's own column ids | They need the `PROCESS` privilege, and change with each rebuild. |
| Names alone | Two names that are swapped lift the mask. |
| Renumber the pin after each migration | The record's older copy is merged by equal numbers, so it would take the columns away again. |
| Order alone | Built first. Where the masked values are in a column that is not listed, a swap with its neighbour keeps the order of the listed ones. Places had caught that. |
| **Order while the masked column is intact, and otherwise place too** | Chosen. It needs no new state. |

A name that has once been seen off its column does not come back, since another column can take both its name and its place later.

## What it costs

Dropping the masked column looks just like dropping the one before it and renaming, so that neighbour is left out too, and `status` says so.

## Renames that leave the catalog as it was

One statement can swap two names and move both columns back. We took that for a contrivance, but `DROP b`, `RENAME secret TO b` and
`ADD secret` do the same if no description falls between them, as while the cluster is down. The swap sent the masked value on a real server.

The binlog has the statements, and their parser already walks each clause of `ALTER TABLE`. It now reports the new names in `CHANGE`
and `RENAME COLUMN`, and the table's pins forget them. A copy's rows are published only once the stream has reached its snapshot, so the news comes first.
A rename from just before a mask's deploy, still in the backlog, costs that column too.

Forgetting the names for a rename in any table would also cover DDL under a borrowed name. But then a migration of an unrelated table
would take a column off tablets. That case, and DDL that never reaches us, stay a known issue.
