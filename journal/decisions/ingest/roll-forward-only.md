# Never undo a log entry

## The problem

A transaction of five million rows cannot be one log entry, and must still appear all at once. The starting design had a
new leader discard the unfinished run. That needs an undo in two places, the bucket store and the row index, after both
may have flushed part of the run. A half-undone row index is the known way to keep a stale row under a matching checksum.

## Options

| Option | Cost |
| --- | --- |
| Undo: keep before-images until the run ends | A second write path in two stores, run only after a leader dies in a large transaction, which is when it is least tested |
| Spool: hold the run aside, and apply it at its last entry | Writes it twice and doubles its delay. The leader needs a row index that sees its own uncommitted changes, of unbounded size. |
| **Roll forward: apply every entry at once, and publish later** | A second head for each bucket that the run touches, 32 bytes |

Only the last was built. Postgres decodes a transaction the same way every time, so a new leader can skip the changes
that the log already holds. If the slot is gone too, the repair compares a fresh copy with the row index, whatever
state that is in, and appends the differences.

## What followed from it

- A first copy, a repair and a huge transaction are the same thing to the store: entries that publish nothing, then one
  that does.
- Publishing costs nothing for each bucket. A bucket's visible head is its newest if that is at or below the checkpoint,
  and otherwise the one that it saved. The same trick, with a flush's cut in place of the checkpoint, lets a flush save
  two million heads as of one log index without stopping the writes.
- The price: while a run is open, no later transaction is published. They could not be anyway, as checkpoints cover a
  prefix of commits.
