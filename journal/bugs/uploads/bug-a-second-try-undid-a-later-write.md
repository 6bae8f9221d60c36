# A second try undid a later write

**Found by.** A tester of 0.5.0.

**How it showed.** The office applied a refused insert, and so brought back a row that the same device had since
deleted.

**Cause.** The later write had changed nothing, so it left no stamp.

**Fix.** Each kept upload lists what its device has had stored in the same rows since. A second try that would undo any
of it is refused, unless the office gives a rule. Refusing the later uploads too was rejected, since one bad value would
then hold back all further work on the row.

**Cost.** One indexed query for each upload, and two columns.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a second try does not undo…", and `testing/sdk/uploads/seeded.test.ts`.
