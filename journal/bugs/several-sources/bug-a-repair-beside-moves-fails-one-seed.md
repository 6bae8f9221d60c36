# A tenant's move writes old rows over a repair, after the stream has left a huge commit to that repair

**Found by** the simulation, at 19f12701: `bucketsync-simulation --ingest --tenants --seed 99300000155`. A model traced it with temporary prints.

## How it showed

"Of source s1, checkpoint 5.000000223 has the rows of no commit from 591 on". The product is wrong, and the judge is right.

That checkpoint, the first after the hold, serves tenant 1 a part of commit 714 of `items`:

| Row | Commit 714 | Served |
| --- | --- | --- |
| 16, 23 | Moves them to tenant 1 | Right |
| 2 | Deletes it | Still there |
| 21 | Moves it to tenant 2 | Still served to tenant 1 |

Nothing is due to put rows 2 and 21 right, since both the repair and the move have ended.

## The cause (proved)

1. `items` needs a repair while tenant 1 moves to s1. Both ask for a snapshot at 9024 ms. The move's lacks commit 714, and the repair's has it.
2. Commit 714 (position 0/1BEE) is large, and comes spooled. At 9084 ms `offer_spooled` (`pipeline/deferral/set_aside.rs`) drops its changes to `items`, since `will_cover` says that the repair will bring them. That asks only about the table's copy. No row is noted as touched, for any reconciliation.
3. The move takes each untouched row of its snapshot to be as new as the stream. So it writes rows 2, 21, 28 and 29 as they were before that commit.
4. The repair does not put them right. Where the move comes first (2, 21, 28), `touch_fetched` has the repair leave the row alone. Where it comes second (29), it writes over the repair's row.

So the guess about `touch_fetched` was half right: it keeps the old rows, but a change to it alone would not save row 29. The frozen rows and the two stuck tenants play no part. Unpublishing the table matters only as the reason for the repair.

## Whether 0.5.0 can have it

Yes, by reading the code; 0.5.0 was not run. 2c2c0f79 has the same `will_cover`, the same branch in `offer_spooled`, and the same `touch_fetched` after a move's write.

A move meets this only at a source that shares its tags with no other, such as a lone shard: `allows_deferrals` is false for the others. It has been seen only in the simulation.

## The proposed fix

**Open.** This was found too late to be tested, and is not merged.

When `offer_spooled` drops a table's changes, it should call `outdate_snapshot_of` for each table in `copied`, as it already does for a truncated one. That ends each move whose snapshot lacks the commit, and any fetch of incomplete rows. The move begins again under a new snapshot.

With the fix, the run goes as before until the commit is dropped at 9084 ms. The move then takes a new snapshot, and the seed passes. The same build with the call turned off fails with the first digest. No other seed or test was run, and the fix adds no test.

It costs a move one more snapshot and read for each such commit. If the table has incomplete rows, they are given up to the copy, which then begins again. It had read nothing yet.

## The same mistake elsewhere (guessed, from reading)

- A fetch of incomplete rows also writes from its own snapshot and calls `touch_fetched`. So it could go wrong in the same way with no tenants, and with one source. That fix covers this.
- `Copies::refetch` (`reconcile/refetch.rs`) returns before `self.touch` if a row `is_left_to_copy`. A move that is reading an older snapshot is then not told of that row. That fix does **not** cover this. Touching the key before that return should do, as `prepare_and_write` does when `fill_holes` leaves a row to the copy.
