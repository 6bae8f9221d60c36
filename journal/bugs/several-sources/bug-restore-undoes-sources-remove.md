# A restore of the disks silently undoes `sources remove`, and the removed shard's rows return to tablets

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** H8: `sources remove` takes a source's rows off every tablet, and "its id can never be used again". N13 and docs/failover.md: "It is safe to restore data directories from a backup, or to start them all empty". Deploys, revocations, voters and the slot prefix are all guarded by the record, also when `service.yaml` goes back with the disks (N22). A removal is not, and no page says so.
- **Steps:** one node, no archive; Postgres `directory`, `s1` and `s2`; the manual's first config. Ann has one row from each shard.
  1. Stop the node, copy its data directory, and start it.
  2. `sources remove s2 --yes`. Ann's tablet loses s2's row. s2's database stays up.
  3. Stop the node, and restore its directory (`restored`) or empty it (`empty-disks`). `service.yaml` still lists s2, because it was restored too, or has not been edited yet.
  4. Start the node.
- **Seen:** the node becomes ready with no command, reads s2 again under its old id, and both Ann's tablet and a fresh one get the removed row. `status` has no problem. 2 of 2 for each variant.
- **Cause (read):** `State::removed_sources` (crates/ingest/core/src/pipeline/removal.rs, state/roster.rs) is only in the log. The first source's record has no list of sources, and `leave_source` only releases the shard's own record, so `enroll` takes it up again.
- **Controls (pass):** a restart with no restore; a backup from after the removal; and a restore while s2 is down and unlisted, where the node waits and names `sources remove`.
