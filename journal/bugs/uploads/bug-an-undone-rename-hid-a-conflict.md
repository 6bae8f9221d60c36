# An undone rename hid a conflict

**Found by.** A tester of 0.5.0.

**How it showed.** A column was renamed, edited and renamed back. A device then overwrote the edit unseen. A view that
renames a column did the same.

**Cause.** Stamps are filed by name, and only one name was looked at.

**Fix.** A stamp under any former name counts. An unseen stamp under an unknown name may be any column's, so the edit is
refused and kept, even under `'server-wins'`. Filing by column number was rejected, since numbers differ between
partitions and after a dump.

**Cost.** Needless refusals, if a column that had an unseen change was renamed or dropped and the backend was not told.

**Test.** `testing/sdk/uploads/tables.test.ts`, "an undone rename…" and "a view that renames…".
