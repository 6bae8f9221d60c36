# `mongorestore --drop` beside running nodes leaves tablets with a part of a collection

**Found by** a model, with the real `mongorestore`. It is open. Under release 0.5.0, tablets ended with the source's rows.

**How it showed.** The dump had 200,000 jobs, six unsynced collections and the record. Tablets followed the drop and the first inserts, and sync then stopped for `adopt`. In two runs a tablet was left with 6,661 and 10,653 of its 66,667 jobs.
With 120,000 jobs or fewer it kept all its old rows, and sync stopped for `adopt` too.

**Cause,** from reading the code. Nothing holds back the drop of a collection, but a record that has gone back still stops the stream. `mongorestore` fills four collections at a time, so the record can be replaced in the middle of a large one.

**Fix to try.** Once a drop has been published, go on following and write the record again. There are no old rows left for the wait to protect.

**Test.** None yet. It would drop and half fill a synced collection, wait for the tablet, and then replace the record.
