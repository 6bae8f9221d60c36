# Three tables on which a write goes astray

**Found by.** A tester of the fixes to 0.5.0, which has all three bugs too.

**Open.** No fix has been tried. In each case the app is told nothing, and no upload is kept.

| Table | How it shows | Cause |
| --- | --- | --- |
| A view over a table with the key `(crew, id)` | North's job 1 has gone, and a device's deletion of it deletes south's job 1 | A view's `keyWidth` is null, which `idFault` takes for 1 |
| One `BEFORE INSERT` trigger logs the id, and another returns NULL | The insert is confirmed and stored nowhere | `Row.#write` takes a change to any table for the insert |
| `id` has no unique index | An insert leaves two rows with one id | `Row.insert` looks for the id only if some unique index has `id` |

For the first and the last, `check()` could ask for `uniqueIds`.

**Test.** The three `known_issue_…` tests in `testing/sdk/uploads/tables.test.ts` are expected to fail.
