# Keeping buckets through an edit

## The problem

A definition was named by the fingerprint of all its queries. Adding a query for an empty table therefore sent every other
table again: 5,001 PUTs where one would do. Five of a real app's eight deploys were of that kind.

## Options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| A bucket for each query | Triples a tablet's buckets, which taxes the main job. Stored buckets already mix their queries. A changed filter still resends its table. |
| Give only an added query buckets of its own | No hold, but every deploy adds buckets for good, and nothing helps a removed or changed query. |
| Write the differences into the served buckets as a copy finds them | Tablets see half of a deploy. With a tighter filter, they go on getting rows that the active config forbids. |
| Always repair in place, under a hold | A deploy on a large table freezes its readers for a minute. A wrong deploy that empties a table costs offline tablets all of it after the rollback, which the standby had made free. |
| **Build the edit beside the old one, count, and then choose** | Below. |

A bucket has one log, and a checkpoint shows all of it up to an id. So the differences must be written while its readers get
no checkpoint, whatever the design. All that can be chosen is how long that takes, and when not to do it.

## How it chooses

The edited definition starts as a new one did, but only the tables of the queries that differ are copied. Each record in the
row index then has the digests of both definitions side by side, so a scan says how many rows stay, with no second read of
Postgres. If the answer is no, nothing is lost: the other tables are copied, and the deploy ends as it always did.

- Up to a million rows may be repaired, which holds readers for a few seconds. A fleet's download of everything costs far more.
- A tenth of the rows must stay. Counting bytes would be fairer to a small kept table beside a large removed one, whose REMOVEs
  can outweigh it. But operators need a rule that they can predict, and the second cost, a rollback, is not in those bytes.
- A rollback returns to the buckets that once had its rows, whatever the share, since offline tablets still have them.

The switch is one entry: the catalog gives the old prefix to the new fingerprint, and the tables are marked for repair. That
is an ordinary repair, which any leader of any release finishes. Nothing is stored before it.

What we gave up: a tablet that is offline through an edit and its rollback downloads the rows that the edit had changed or
removed. With a standby it downloaded none. One log cannot hold both histories.

## What we got wrong

- **The first version held readers even when no row differed.** An existing test, of a filter column that is replaced by an
  equal one, failed on that. The count was only approximate, since the stream goes on during the scan. The writer now notes any
  record that differs from when the scan begins, so "no row differs" is exact. Such an edit needs no hold, no second copy and
  no limit on size. That covers the empty table, and `alias AS name` after a rename.
- **A held definition lost its rows to any copy.** It cannot be evaluated, so a copy of its table found none of its outputs and
  removed them all: 2,000 ops for a table of 1,000 rows in the documented way to rename a filter column, and then new
  buckets. Rows now stay in a definition that lacks a column, and the same steps cost one op.
- **A table that loses its last reader looks like a dropped one,** and each write to a dropped table starts its removal again.
  A dropped table gets no writes, but this one does. We saw that by reading, and such writes are now ignored.
- **A standby must not list a prefix that was taken over.** A leader of the last release would have gone back to it with no
  copy. Such standbys are stored under another field, which that release ignores, and so it loses only the saving.

Superseded rows cannot leak from the kept history. A reader is sent only what is live at its own checkpoint.

## How it is checked

In even seeds, the ingest simulation deploys a definition that gains, loses and changes queries on three tables. Each query's
rows are compared with the source's, by the config of the same checkpoint.

Of two planted bugs, a switch with no hold failed 32 seeds of 96. A writer that notes nothing
after the scan failed none, since the gap is a few milliseconds, and so it has a test of its own that aims for that gap.

On a table of 990,000 rows, a debug build held the readers for 4.6, 6.5 and 8.2 s, at load averages of 140 on 32 cores. The
tablet got no PUT for the narrower filter, and the 99 that it had lost for the rollback. An edit that changed no row
delayed it by 0.4 s at most.
