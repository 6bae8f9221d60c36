# The package's test for a shard threw on a hardened database, and forgot a removed shard

**Found by** a tester of [the fix that added the test](bug-an-old-shard-confirmed-a-deletion.md). No release has the test.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `lo_get` revoked, `check` threw on a single database. So did each deletion of a missing row, which the device then repeated for ever. | The test reads the record with `lo_get`. | It runs in a savepoint, and a refusal counts as no shard. |
| After `sources remove`, a shard with no `isHome` again confirmed the deletion of a row that it lacked. | The flag was a part of the slot's field, which a teardown replaces. | The flag has its own field. Only a leader that reads the database alone clears it. |

**Cost.** A shard with neither `lo_get` nor `isHome` has the old bug. To fail there would stop every hardened database that is no shard. A shard's record is written once more, when it first becomes one.

**Tests.** `testing/sdk/uploads/tables.test.ts`, "one database needs no right…", and `the_record_of_a_shard_says_that_it_is_one`.
