# `erase` says Done beside a replica that holds the row, once the voters' disks were lost and the record is then replaced

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** O7, O8. docs/erasure.md > Nodes that are down: "The voters remember every read replica that has held the cluster's data. A replica that is down fails the erasure, however long ago it stopped", also after a loss of the voters' disks. The page excepts only a restore of both sides.
- **Steps:** Postgres, three voters, one read replica, no archive, `SELECT * FROM t` with a row `FORGET-ME-4711`.
  1. Stop the replica, and keep its disk.
  2. Kill the voters, empty their data directories, and start them. `erase` now rightly exits 1 and names the replica.
  3. Any time later, do one of these as the manual says:
     - `move`: load a new server without large objects (logical replication, or `pg_dump --no-blobs`), change `uri`, restart one at a time, `adopt --yes`.
     - `prefix`: change `slot_name_prefix`, and restart one at a time.
     - `teardown`: `teardown --yes --url …`, then `deploy` (the same cluster goes on).
  4. Delete the row, and run `erase`.
- **Seen:** exit 0, "Done. These nodes hold no row that was deleted before now." The replica is not named. Its `log/…log` and `store/current/run-1` have the row in plain text. Every run (move 2 of 2, prefix and teardown 1 of 1 each).
- **Cause (read):** emptied or restored voters never take the record's list into their own. `KnownReplicas::note_recorded` (crates/cluster/raft/src/storage/known_replicas.rs) only fills `recorded`, and `erase` reads the record afresh. So from step 2 on the name lives only in `Owner::replicas` of that one record. `review_record` (crates/cluster/recovery/src/leader.rs) starts a new or ownerless record with an empty list, and `record::release` deletes the owner with its list. By the same code `vacuumlo`, or a later restore of Postgres alone, loses it too, and `devices revoke` and `verify` (which ask only `absent_replicas`) omit the replica from step 2 on.
- **Controls:** `control-no-move` (no step 3) and `control-disks-kept` (no step 2) pass: `erase` names the replica.
