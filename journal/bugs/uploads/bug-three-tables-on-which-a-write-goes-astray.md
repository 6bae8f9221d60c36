# Three tables on which a write went astray

**Found by.** A tester of the fixes to 0.5.0, which has all three bugs too.

In each case the app was told nothing, and no upload was kept.

| Table | How it showed | Cause |
| --- | --- | --- |
| A view over a table with the key `(crew, id)` | North's job 1 had gone, and a device's deletion of it deleted south's job 1 | A view has no index, and no index passed for a key of one column |
| `id` has no unique index | An insert left two rows with one id | `Row.insert` looked for the id only if some unique index had `id` |
| One `BEFORE INSERT` trigger logs the id, and another returns NULL | The insert was confirmed and stored nowhere | `Row.#write` took a change to any table for the insert |

**Cause.** Missing evidence passed for proof, twice. No key was read as a good key, and any write as this write.

**Fix.** Ids are trusted only on a key, a UUID, a sequence or `uniqueIds`. `describe` walks down from a view to the tables whose rows it shows. A view that shows the `id` of its only table has that
table's key, and any other has none. An insert looks for its id wherever no index does. A write that Postgres did not count has taken effect only if one of those tables changed.

We first meant to ask every view for `uniqueIds`. That would have stopped the edits of apps whose view only renames a column.

**The fix's tester broke it three ways.** `pg_depend` says which columns a view reads, and not which it selects, so `SELECT n AS id, id AS pk` passed for a keyed view. We now read the column's origin from
the view's stored query. Postgres's counters also count an insert that was rolled back, and a change to another row, so an insert must now make its id appear. And any function named `stamp` passed for ours.

**The next tester broke it again.** A view's stored query keeps a renamed column's old name, so the origin is now found by place. And looking only for the id refused a trigger that revives a deleted row, or
stores one that its author may not read. So the row's versions are compared, with the backend's own rights where it has them.

**Cost.** A table with no index on `id` is read whole for each insert, as it already was for each edit. A trigger that stores an insert in an unrelated table now has the upload kept for the office.

**Test.** In `testing/sdk/uploads/tables.test.ts`: "a deletion through a view…", "an insert into … that is only logged is kept" and "an insert repeats no id…". All nine variants failed before the fix.
