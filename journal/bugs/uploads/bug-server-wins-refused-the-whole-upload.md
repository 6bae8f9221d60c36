# Server-wins refused the whole upload

**Found by.** A tester of 0.5.0.

**How it showed.** A value that was to be dropped broke a CHECK, and the rest of the upload was refused with it.

**Cause.** A trial update found out whether the value differs, and its error became the refusal.

**Fix.** A SELECT compares the values.

**Cost.** The user needs the right to read a column that conflicts. Without it, an equal value is a conflict too.

**Test.** `testing/sdk/uploads/tables.test.ts`, "under server-wins…".
