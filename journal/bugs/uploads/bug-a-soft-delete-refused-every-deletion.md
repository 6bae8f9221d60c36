# A soft delete refused every deletion

**Found by.** A tester of 0.5.0.

**How it showed.** Beside a trigger that returns NULL, a sound deletion or a redundant edit was refused as being of a
missing row. An insert that a trigger dropped counted as stored. A user who may delete and not update was refused.

**Cause.** A count of 0 rows was taken for a missing row, an insert's count was not read, and a deletion first took a
lock that needs the right to update.

**Fix.** A write that counts no row is rolled back and made again, watched. It counts if the transaction's count of
written tuples rose and the row has a new version. Counting every such write as stored was rejected, since a trigger's
veto looks the same. A deletion compares the stamps in its own WHERE clause, and takes no lock first.

**Cost.** A savepoint for each write to a table with other BEFORE triggers. A skipped write runs its triggers twice, the
first time rolled back.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a trigger's own work…" and "a user who may delete…".
