# A reloaded row hid the office's edit

**Found by.** A tester of the fixes to 0.5.0. No release had the bug.

**How it showed.** The office copied rows to a staging table, edited them, deleted the originals and inserted the
copies. Under `refuse`, an offline device then overwrote the office's edit, and nobody was told.

**Cause.** Since [a moved row lost its stamps](bug-a-moved-row-lost-its-stamps.md), `stamp()` kept the stamps that an
insert brought, whatever the row's values.

**Fix.** An insert is stamped afresh, with two exceptions.

- A move between partitions is an update and then an insert. `stamp()` holds a partitioned table's last updated row in a
  setting of the transaction. An insert with that row's id and stamps is compared with it, and only the columns that
  differ get new stamps.
- Under `app.keep_stamps`, whoever copies the rows vouches that they are unchanged. A tenant's move uses this setting.

**Not built.** A digest of the values inside `stamps` would let any unchanged copy keep its stamps. But `stamps` is
synced, so a device could test guesses at a column that it may not read. A keyed digest needs a secret on every shard.
Rows of 0.5.0 have no digest either, and a migration changes a row's text without running the trigger.

**Cost.** A reload without the setting makes each queued edit of its rows a conflict, as in 0.5.0. An update of a
partitioned table turns each row into text once more, which was not measured. Edited values that are inserted under
the setting still hide the edit.

**Test.** `a row that is copied, edited and inserted again hides no conflict` and `a move between partitions stamps only
what it changes`, in `testing/sdk/uploads/tables.test.ts`.
