# A restart forgets a new field's name, and a pending deploy then takes the field away

**Found by** a model that tested the limit on `*` for documents. It is open. Release 0.5.0 does not have it.

**How it showed.** Under `SELECT * FROM jobs`, the app set a new field in all 50 documents, and the tablet got it. The node was stopped just after, and started again. Later a deploy that omits the field was pending, and all 50 rows lost it.
A kill 5 s later did no harm.

**Cause,** from reading the code. The stream's field names are noted in memory, and stored at the next read of the catalog, in `StreamTracker::accept`. The rows can be committed before that, and the list still counts as complete.

**Fix to try.** Store a new name in the entry that has its first row.

**Test.** None. The stop has to come before the next read of the catalog, so a test that is expected to fail would sometimes pass.
