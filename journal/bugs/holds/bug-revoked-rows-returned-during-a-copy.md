# Revoked rows returned during a copy

**How it showed.** A lookup was held for a renamed column, and a [revocation passed the hold](bug-revocations-waited-for-an-operator.md). The column was then renamed back, and a lock
delayed the table's copy for 8 s. For that long the tablet had the revoked row again. Without the lock, 1.5 million rows were copied too quickly to show it.

**Cause.** Once the column is back, the hold is one that ends by itself. Nodes read such a lookup only at the fallback, which is older than the revocation.

| Option | Fault |
| --- | --- |
| Keep the hold's kind until the copy ends | It has to be stored for the next leader, and a table in mid-repair may lack rows, whose readers would be emptied |
| **Read the lookup at the newest checkpoint too, and begin no download of what it lacks there** | Chosen. A review follows the lookups once more. |

A tablet that has the bucket keeps it, as before. A fresh tablet whose user has lost a grant since the fallback now waits for the copy. It used to be sent the lost bucket.

**Tests.** `what_a_held_lookup_has_revoked_does_not_return_while_its_table_is_copied` and `random_holds`, which now lets no fresh tablet have a list that its user has left. Both failed before.

## Found beside it, and open

`DELETE FROM keys; ALTER TABLE keys DROP lost` revokes nothing until the hold ends, if the catalog is read before the stream comes to the delete. Its tuple has another shape than the table, so it is left to
the copy, which revokes nothing. On MySQL a change just after the migration waited too.

A replay already removes such rows by their key. Doing so always would mend deletes, on Postgres only. An update cannot be told from the backfill that comes before a `DROP`, unless it is evaluated in its own shape.
Neither was built. The test is `known_issue_a_revocation_that_a_migration_overtakes_waits`.
