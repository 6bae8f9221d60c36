# MySQL: cascades that the binlog leaves out

## The problem

Before 9.6, InnoDB applies `ON DELETE CASCADE` below the binlog. Deleting a crew logs one row, and its memberships vanish unseen, so users keep their access.
By the time we read the delete, the source can no longer say which children there were.

## Options

| Option | Cost of one parent's delete | Why not, or why |
| --- | --- | --- |
| Compare the child table again | A scan, with its readers held | Right, and kept as the fallback. Alone, steady deletes hold a large table's readers for ever. |
| An index of children in the row index | A lookup | New stored data and a write for every child, on every voter. It would also have to cover unsynced tables between two synced ones, and MySQL's collations. Not built. |
| The same in the connector's memory | A lookup | Grows with the tables, and needs a second copy mechanism after each change of leader. Not built. |
| **Ask an old snapshot** | One indexed query for each level | Chosen. |

InnoDB already has the index, since every foreign key needs one, and it keeps old rows for any open snapshot. The stream keeps a snapshot whose end it has
passed, and replaces it every two seconds. The children at the stream's position are among those in that snapshot and those that the stream has written since,
which it notes in memory. Each is fetched by key, so a superset does no harm. That lets the notes match text by a crude fold, and leave true collations to the server.

A parent with no children, the usual case, holds nobody.

## What falls back to a comparison

- An update that cascades into a child's key, or on to its children. Other updated children are noted as children of any parent.
- A new leader has no snapshot from before its backlog. One comparison covers all of that backlog, since its snapshot contains it.

The first draft dropped both snapshots at every fallback. Under steady deletes the next one would then never have been passed, and every delete would have been a
fallback. A delete can only leave an old snapshot with too many children, so the next one is kept.

9.6 marks the rows events whose cascades it has logged. We go by that flag and not by the version, since `innodb_native_foreign_keys` turns it off.

## A bug: the snapshot could read another table

The old snapshot holds no lock, and finds tables by today's names. If a child was swapped for another table after the cascade, and the leader was a little behind,
the lookup found that table's rows. The deleted children then stayed on tablets until the stream reached the swap. Rereading the code found it, and
`a_cascade_is_not_looked_up_in_a_table_that_is_swapped_in_later` showed it.

Holding the lock would stall the application behind any DDL. `CREATE_TIME` has only seconds. Reading ahead in the binlog needs a buffer as large as the lag. But the server
prepares a statement again whenever one of its tables has been replaced, and counts that. So each snapshot prepares one over all child tables, and a lookup
counts only if running it afterwards leaves the count alone.

## Under steady cascades

One node, 500,000 children, and about 200 parents deleted a second, each with five children, on a machine with three to five times as much work as cores. A commit reached a
tablet that reads the child table in 0.4 to 0.6 s at the median and 2.8 s at worst, in two runs of 50 commits, before and after the node was killed. The rows were exact. So nobody is
starved, but the wait is far above a plain change's. We guess that most of it is ingest's, which lets several fetches be outrun before it pauses the stream for one. That was not profiled.
