# On MySQL, a move to a clone hides a restore, even one for which `status` has already asked for `adopt`

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** B1; docs/mysql.md: at "a copy, a restored backup", tablets keep their rows until `adopt`, "even if the server has used the same GTIDs again". Issue 78's rule of proof.

**Steps.** Back up the data directory. Insert row 3, which a tablet gets. Restore the backup, and make 40 commits, which reuse the GTIDs. Then the address leads to a clone of that server, with a UUID of its own and no binlog, as CLONE or XtraBackup leave one. The script makes it by deleting `auto.cnf` and `binlog.*`. In the default variant the node is down meanwhile. In `after-status-asked` it runs throughout, and has already asked for `adopt`.

**Seen** (twice each). Row 3 leaves the tablet. Nobody ran `adopt`, and `status` has no problem.

**Cause.** `Place::find` (stream/landmarks.rs) finds no landmark, as they are purged, and answers `Present(Proof::ForeignId)` since the GTIDs have another UUID. That is no proof: their origin may have reused them. `LastChange::objection` takes any `Present` even when `was_missed` is set, whereas Postgres's weak proofs test `was_missed`.

**Control.** With no clone the tablet keeps its row. **0.5.0** has it too (`on-0-5-0`).

**Another trigger** (`dump`, twice, main only): `mysqldump --set-gtid-purged=OFF app | mysql app`, which also takes `_bucketsync` back, removes the row with no `adopt`. Issue 78's rule on dumps has been applied only to Postgres. docs/mysql.md does say that a dropped table's rows are removed.
