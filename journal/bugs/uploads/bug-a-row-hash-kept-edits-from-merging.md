# A row's hash kept edits from merging

**Found by.** A tester of the fixes to 0.5.0. No release had it.

**How it showed.** A trigger kept a hash of the row and its time of change. Edits of different columns then conflicted,
and under `'server-wins'` the device's edit was dropped.

**Cause.** The hash follows the written column to and fro, and never returns to its first value. So it passed for a
filled column that somebody had set directly.

**Fix.** The column is set to its first value, before the edit and after it. If a trigger rewrites it both times, it
holds nothing of its own. The first version tried only after the edit, and so missed a column that only the office may set.

**Cost.** One or two more trial updates for each unseen column, in a table that has a BEFORE trigger of its own. The
false conflict remains if the user's role may not update the hash's column.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a column that only a trigger can set…" and "a filled column that only
the office…".
