# After a snapshot, a priority counted as synced while its raw table was empty

**Found by** an independent test of the clients, by a model.

**How it showed.** `waitForFirstSync({priority: 1})` resolved while a raw table had 1 of its 100 rows: the one that had changed since the
snapshot.

**Cause.** A snapshot leaves raw tables' rows in `ps_updated_rows`, and marked every bucket as applied. The client core reads that table only
at a full completion. A partial one publishes just the ops above each bucket's applied mark.

**Fix.** If any table is raw, or the request has no schema, each bucket's applied mark is 1, below every op.

The obvious value is 0, and it is wrong. At 0 the core takes the bucket for one that was never published, and does not mark the rows that
a REMOVE takes out. A row of an ordinary table that was deleted after the snapshot would stay for good.

**Cost.** With a raw table, the first checkpoint applies the other tables' rows again. Marking only the buckets with raw rows would need a
list of tables for each bucket in every shared part. Parts have new ids, so a download does not resume across the upgrade.

**Tests.** In `snapshot-package.test.ts`: "a raw table is full once its priority has synced", and "a row that is deleted after a snapshot"
for the trap.
