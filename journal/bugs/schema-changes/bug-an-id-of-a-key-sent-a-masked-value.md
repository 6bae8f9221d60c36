# An id that was made of the key sent a masked value

**Found by** a tester of 0.5.0. Under `SELECT *, '***' AS ssn`, a migration renamed `ssn` and made it the primary key. Tablets got the secrets as ids.

**Cause.** The id looked only for a mask with the column's present name, and ignored what `*` leaves out beside a mask.

**Fix.** Another key no longer [fits the table's id rule](../../decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md). Nor is an id ever made of a column that `*` leaves out. Either holds the readers.

**Cost.** Beside a mask, renaming a column of the key holds the query until a deploy selects an `id`.

**Tests.** The two runs of `random_keys::` that have a mask.
