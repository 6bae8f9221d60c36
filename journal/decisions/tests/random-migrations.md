# Random migrations

## The problem

Each rule that calls a migration harmless had a test, written by whoever wrote the rule. Nothing tried one migration on top of
another, and nothing ran them on more than one version of Postgres.

## The judge

| Option | Why not |
| --- | --- |
| A model of the schema in the test | It would repeat our beliefs about DDL, which are what is in doubt. |
| Compare at rest, after each migration | Misses a checkpoint that is wrong for a moment, which is how a leak looks. |
| **Run each definition's query in Postgres, inside the transaction, after each statement** | |

So the generator needs no model either. It draws statements blindly, and keeps those that Postgres accepts. A checkpoint names
its transaction by a stamp. A definition that is held is not judged, so now and then everything is undone, and exactly the
definitions whose names do not resolve may still be held.

Two allowances were needed, both for a migration that is undone before ingest has looked.

- One that no write came between need not be shown.
- A table that is attached and detached again, with no write through its parent, leaves nothing in the catalog or the stream to
  say whose it was. A checkpoint in between lacks its rows, as if it had never been attached. Closing that would mean holding the
  readers of every parent whenever any DDL lies in the backlog, which we judged the greater harm.

The judge itself was wrong in two ways, which showed only on a busy machine.

- It took a table whose name is gone to have been renamed, which holds its readers. In 3 of 80 runs the table had been dropped and
  created again, and the new one renamed before it was copied. Ingest saw a drop and removed the rows, which is what Postgres had.
  The judge now accepts no rows there, and only while no table has the name.
- A commit just before `DETACH … CONCURRENTLY` may be seen with or without the detach. After an earlier migration that was
  still to be undone, the judge had lost the rows without it, which were the commit's true ones.

## What it found

| Finding | How often | Mended by |
| --- | --- | --- |
| A child that left its parent and came back, while no node ran, kept its rows in the checkpoints between | Once in the first 6 seeds, and not on a rerun of that seed | Comparing the versions of inheritance links |
| Postgres 14 failed to decode its own WAL: `unexpected duplicate for tablespace 0, relfilenode` | 1 of 48 | Replacing a slot that fails three times at one position |
| Postgres 14 sent a change to a table that it had never described, after `publish_via_partition_root` was set between two writes | 1 of 48 | The same |
| An only child that was created, written and dropped unseen was missing from a checkpoint in between | 3 of 81, on a busier machine; none of 260 before | Holding the readers of any table whose columns a dropped one had |
| Postgres 14 went on streaming a detached partition as its old parent | 6 of about 60 seeds on 14, and none on 15 or 18 | Starting the stream again |

The last one mattered most, for its other half, which we guessed from it and then confirmed with a written test. The sender of
Postgres 14 works out once whose changes a relation's are. So a table that is loaded and then attached, which is the usual
way to add a partition with rows, was never streamed. Tablets silently lacked its later rows until the next reconnect.

A plain restart is not enough, since a new stream replays the last transaction, and may so learn the old route again. The
stream is restarted only after a commit that is later than the DDL, and the table's copy waits for that.

The first 36 seeds after the first three fixes all passed. The others needed more seeds, or a slower machine.

## Under faults

The history checker now makes migrations part of its transactions, and deploys configs that give the same rows under new
names. Its judge therefore needs nothing new but one more column and a table of counts. Fifty random faults with 52 migrations
and 36 configs broke no promise in 12,716 checkpoints, and nor did 35 rounds of two or three faults at once.
