# A restored phone lost an edit

**Found by.** A tester of 0.5.0.

**How it showed.** A restored phone's new edit was dropped as a repeat, and a clone overwrote its twin's edit unseen.

**Cause.** A backup copies the client id and the counter, which named both uploads and stamps.

**Fix.** Writes get random marks as they are queued, and stamps name a run that is never saved. See [the
decision](../../decisions/uploads/naming-a-write.md).

**Cost.** Two triggers and a row for each queued write on the device. Before a database's first upload there are no
triggers, so two copies that make the same write from the same sync still count as one. Nothing can tell that from a write that was queued before
the backup: the SDK first calls the package when the queue has the write, and the two databases are then the same.

**Test.** `testing/sdk/uploads/seeded.test.ts` and `restores.test.ts` beside it.
