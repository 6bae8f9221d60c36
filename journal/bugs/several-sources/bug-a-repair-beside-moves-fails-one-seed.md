# A tenant's move wrote old rows over a repair, after the stream had left a huge commit to that repair

**Found by** the simulation, at 19f12701: `bucketsync-simulation --ingest --tenants --seed 99300000155`. A model traced it with temporary prints.

## How it showed

The first checkpoint after the hold served tenant 1 a part of commit 714 of `items`. Row 2, which that commit deletes, was still there. Row 21, which it moves to
tenant 2, was still served to tenant 1. Nothing was due to put them right, since both the repair and the move had ended.

## Cause

1. `items` needed a repair while tenant 1 moved to s1. Both took a snapshot. The move's lacked commit 714, and the repair's had it.
2. That commit was large, and came spooled. The stream dropped its changes to `items`, because the repair would bring them. It asked only about the repair, and touched no row.
3. The move took each untouched row of its snapshot to be as new as the stream, and so wrote four rows as they had been before that commit.
4. Where the move came first, it had the repair leave the row alone. Where it came second, it wrote over the repair's row.

A table can have three kinds of read at once: a copy, moves, and a fetch by key. Each place that skipped a change had to remember all three, and these did not:

| Place | Forgot | Needs |
| --- | --- | --- |
| A spooled commit that is left to a repair | Moves and the fetch | A lone shard with tenants, or any source with incomplete rows |
| A row that the source changed without saying how, left to a repair | Moves | Tenants on MySQL or MongoDB |
| An update of columns that no query reads | Moves | Nothing went wrong, but only because a move reads each heap in one piece, and so starts it again under a renewed snapshot |

By reading, 0.5.0 has the first two. Only the simulation has shown the first, and only a unit test the second.

## Fix

A change that touches no row ends every read of its table whose snapshot lacks it. `reconcile/changes.rs` holds that rule at the two places where changes come in.
After each single change, the stream looks whether a row was touched, whatever code dealt with the change. So a future shortcut that forgets a read costs a new snapshot, and no wrong row.
A spooled commit can be dropped only through `leave_to_copy`, which ends the other reads as it answers. The second and third places now touch their rows, so that they start nothing again.

**Rejected.** Ending all older moves and fetches when a repair begins to read. That needs no help from the stream, but is too late for a fetch: it can end before the repair begins, and
the repair leaves its row alone if a later commit has touched that row.

**Cost.** A move takes one more snapshot and read for each such commit. A table's incomplete rows are given up to the repair. While a move reads a table, updates of unread columns are evaluated.
Each change costs one comparison of two integers.

## Tests

- `scenarios::repairs` in the simulation commits after each snapshot, while a move begins again beside a repair. It failed without the fix. Two earlier forms did not: under steady large commits the next one heals the rows, and unless the move is made to begin again, the repair always has the older snapshot.
- `reconcile::changes::tests` has one test for each way. All but that of the new check were seen to fail without the fix.
