# A filled column hid a conflict

**Found by.** A tester of 0.5.0.

**How it showed.** With the manual's recipe for a new unit, an old app's edit of `minutes` overwrote the office's edit
of `seconds`.

**Cause.** Only the stamps of the written columns were compared.

**Fix.** See [the decision](../../decisions/uploads/columns-that-triggers-fill.md).

**Cost.** Trial updates, only for a table with triggers and a row with an unseen change.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a column that a trigger fills…".
