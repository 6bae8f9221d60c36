# A cut download lacked a row for good, when DDL turned a replay into a copy

An independent tester, a model, suspected it from reading the code. It then repeated on real processes of the last release: 4,999 rows of 5,000, with
a backup of the node from a moment before, and a crashed backend that took the slot back. Without the DDL the tablet had them all.

## How it showed

1. A row changes from A to B. A download that aims at that checkpoint passes over the PUT of A, and is cut off further on.
2. The log loses the change before a marker or an acknowledgement has left a trace of it in Postgres.
3. The row changes back to A, and a migration changes the type of a column.
4. After the cold start the tablet resumes, and finishes under a matching checksum, without the row.

## The cause

A loss that leaves no trace was [held to be harmless](../../decisions/restores/a-download-that-outlived-its-checkpoint.md#ruling-a-loss-out), because the same
commits come again and supersede the same rows. But a change in an older shape than the catalog's is not applied. The table is copied in its place,
and the copy found A, as in the row index. So the PUT behind the tablet's position stayed the live one.

The same held for a `TRUNCATE` in an older shape, a table that had since been renamed away, a definition whose deciding column had, and a
transaction that Postgres could no longer print.

## The fix

Until a cold start has caught up, a change that cannot be applied still takes its row out of its buckets. Their readers are held, and
the repair puts the row in again. That needs no new state, so it survives a change of leader. Where the row cannot be told, as in
a transaction that cannot be printed, a loss is assumed.

| Tried | Why not |
| --- | --- |
| Assume a loss at any such change | Every power cut during a migration would restart cut downloads, which `migrations_and_deploys_are_followed_while_nodes_fail` forbids. |
| Have the repair put every row again | Every tablet would download the table. |

## The cost

After a cold start that meets a migration, each row that was updated before the migration and is still in the stream costs a REMOVE
beside its PUT, even if no synced value changed.

Tests: `replays`, in ingest. Each of the four fails without the fix.
