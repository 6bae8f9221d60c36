# A subkey spelt a key that the query hid

**Found by** a tester of 0.5.0. With `ssn` as the primary key and `SELECT *, badge AS id, NULL AS ssn`, each op's subkey was base64 of the table's number and the `ssn`.

**Cause.** The row index keys a row by its integer, if it has one, and the subkey was made of that key whatever the query sent.

**Fix.** The rules say of each output whether its query sends the key. If it does not, and the id is not that integer either, the subkey is made of SipHash of the integer, keyed by the cluster's seed. The record and the draft each have a flag for that, so a REMOVE has the subkey of its PUT, and a row of 0.5.0 changes over by one REMOVE and one PUT.

| Option | Why not |
| --- | --- |
| Hash every subkey | Every tablet would download every row again, and subkeys grow from 7 characters to 11. |
| Hash unless the id is the key | `SELECT *, uuid AS id` sends its key anyway, and would download again for nothing. |
| A flag for each table | A pending config would change the subkeys in buckets that are being served. |
| XXH3 with the seed, as for other keys | On eight bytes it can be inverted, so a user who knows their own number learns the seed. |

**Cost.** Rows whose query leaves out an integer key are sent once more after the upgrade, and their subkeys are four characters longer.

**Left.** Keys that are no integer, and tenants' rows, still have seeded XXH3. That does not spell them, but it is no cryptographic hash.

**Tests.** `subkeys::` in `crates/ingest/core/tests/postgres`.
