# A device conflicted with its own deletion

**Found by.** A tester of the fixes to 0.5.0. No release had it.

**How it showed.** A device deleted a person and gave that person's job to another. With `ON DELETE SET NULL`, it was told
that someone else had changed the owner. Under `'server-wins'` the edit was dropped, and the job had no owner.

**Cause.** Postgres carries out a foreign key's action in a trigger, so the NULL was stamped as an effect, which the
device had not seen.

**Fix.** An effect that stores NULL is stamped `.emptied`. The device that set it off may fill the column, if it knew the
value before.

**Cost.** The same goes for a NULL that the app's own trigger stores. `SET DEFAULT` and `ON UPDATE CASCADE` still conflict.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a column that the device's own deletion has emptied…".
