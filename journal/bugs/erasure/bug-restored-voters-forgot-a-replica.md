# Restored voters forgot a read replica

- **Found by** a model, in [a test of erasures](bug-erase-missed-replicas.md).
- **Showed:** The voters were restored to before a replica joined, or emptied, and the replica was down. `erase` said Done, and the replica's disk still had the row.
- **Cause:** Only the voters' disks listed the replicas.
- **Fix:** The source's record lists them too. An empty replica asks the leader to put its name there, and takes no byte until that is done. With each write of its marks the leader adds
  whatever its own list has, which covers replicas from before the upgrade and a record that was rolled back. Each cold start carries the list on, even into a new history. `erase` reads it, and fails if it cannot.
- **Tests:** `restored_or_emptied_voters_know_of_a_later_replica_that_is_down` and `only_a_new_replica_waits_for_a_source_that_is_down`.
- **Cost:** A replica under a new name cannot join while the source is down. Each name adds about 25 bytes to a record that is written every 2 s.

| Option | Outcome |
| --- | --- |
| Let the replica write the record | It may not reach the source at all, and hundreds that start together would fight over one row |
| Record names only in the background | No wait, but a replica that joins in an outage, or in the last 2 s, is still forgotten |
| Keep the list only in the record | A source may keep none, and `verify`, `revoke` and the trimming of the log need the list while it is down |
| Have voters take the record's names into their own list | They call those names. Staging on a copy of the database would then call production's replicas. |
| **The leader writes it first, and only `erase` reads it** | A recorded name that is not calling the voters counts as down, and is never called |
