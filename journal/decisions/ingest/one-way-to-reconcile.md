# One way to reconcile

## The problem

Seven things need a table read again: the first copy, a lost slot, a failover, DDL, publication drift, a deploy and
`verify`. Most are rare, so seven code paths would mean six that are seldom run. Two of them, a deploy and `verify`, must
not stop checkpoints. All of them must keep draining the slot, or a long copy loses it again.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Stop the stream at the snapshot, compare, go on | Exact and simple, but a deploy freezes every tablet for the whole copy, and WAL piles up. |
| A second slot that catches up, then merges | Postgres decodes everything twice, and each row has two records at two points in time. |
| An ordinary snapshot, with the stream replayed over it | Wrong. Replaying a key swap that leaves out a large value, over rows that are already past it, gives each row the other's value. |
| Ranges of the primary key between watermarks | Needs an ordered key, and finding deleted rows needs the index in the same order. |
| **A snapshot at an exact position, and a set of the rows touched since** | |

From the snapshot's position on, the stream notes the rows that it writes, and the copy skips them. The stream lacks only
large values that an update left out. For a row not touched before, that value is by definition the snapshot's, so it is
fetched from there by key.

What is stored is only why each table needs a copy: `Extend`, `Check` or `Repair`. `Repair` holds checkpoints back. The
first op that a copy appends to a served bucket raises its table to `Repair`. So `VACUUM FULL`, which looks exactly like a
rewrite that changes every row, delays nobody, and a real rewrite still appears at one checkpoint.

## The price

- Postgres says where the snapshot is only after taking it, so the stream waits meanwhile, for 250 ms at most. If it had
  to go on, the snapshot is thrown away and the next attempt may wait twice as long.
- A count of identical rows cannot be changed and recounted at once, so the stream waits for a table that has no key.
- DDL that streams nothing was at first seen by polling, up to a second late, and every rewrite was only a `Check`.
  [Both have changed](../schema-changes/ddl-that-streams-nothing.md).

## What was wrong at first

A round took every table that needed a copy. By hand, a table that the role could not read then failed every round, so
even a deploy that no longer read it never finished, and the operator had no way out. The reverse was possible too: a bad
deploy could block a repair. Rounds now take only the most urgent tables, and alternate with the deploy's while they fail.

## How it is checked

Each transaction of the random test stamps a table with fingerprints of all rows, worked out by Postgres, and every
checkpoint must match its own stamp. Four runs of 500 upheavals (new leaders, cold starts, cut connections, dropped slots,
deploys, rewrites, verifications) passed. Five bugs were then planted, one at a time:

| Planted bug | Caught by the random test | Caught by a written test |
| --- | --- | --- |
| The copy overwrites touched rows | yes | yes |
| Kept values are always trusted | yes | no |
| Checkpoints go on during a repair | yes | yes |
| A table with no key is not waited for | yes | none was run |
| Half a transaction is replayed | no | yes |

The random test's transactions are too small to be cut in half often, which is why it missed the last.

The exact position, the wait for tables with no key and the fetch on the ordered thread [have all gone](../postgres/copying-without-a-slot.md).
