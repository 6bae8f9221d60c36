# An upload was applied twice after a caught error

**Found by.** A tester of 0.5.0.

**How it showed.** An app caught a failed INSERT, the reply to that transaction was lost, and the app wrote again. The
first edit was then applied again, over the office's.

**Cause.** The SDK gave both transactions one number, so the upload grew, and its digest was new.

**Fix.** Each write has a receipt. See [the decision](../../decisions/uploads/naming-a-write.md).

**Cost.** A row in `uploads` for each write, where there was one for each transaction.

**Test.** `testing/sdk/uploads/seeded.test.ts`, and `testing/sdk/uploads/tables.test.ts`, "0.5.0's tables upgrade in
place…".
