# A later trigger hid a conflict

**Found by.** A tester of 0.5.0.

**How it showed.** A trigger named `trg_hold` put a job on hold, and a device overwrote that with no conflict. So it did
any edit of a row in an `INHERITS` child.

**Cause.** Triggers run in the order of their names, and a child gets none from its parent. The backend asked only
whether the parent had a trigger for `stamp()`.

**Fix.** Each table that holds the rows must run `stamp()` last and unconditionally. That includes partitions, children
and the tables beneath a view. The error has the statement to run.

**Cost.** Edits of such a table stay queued until that statement is run.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a change that would get no stamp…".
