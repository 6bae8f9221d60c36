# An upload changed every row with its id

**Found by.** A tester of 0.5.0.

**How it showed.** With the key `(crew, id)`, deleting job 1 of one crew also deleted job 1 of the user's other crew.

**Cause.** Rows were found by `id`, and nothing checked that it is unique.

**Fix.** A write that finds two rows is refused. That is not enough: once the device's own row has gone, the other is
the only one. So edits and deletions are refused in any table whose key has further columns, unless its ids are UUIDs,
come from a sequence or are vouched for. `check()` names such a table when the backend starts.

**Cost.** A table with such a key and other unique ids needs `uniqueIds: true`. A partitioned table with text ids is
trusted, since Postgres allows it no better key.

**Test.** `testing/sdk/uploads/tables.test.ts`, "ids that are counted within a crew…".
