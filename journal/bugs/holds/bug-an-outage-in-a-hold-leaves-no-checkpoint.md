# An outage during a hold leaves the table's new readers with no checkpoint

**Found by** the review of 0.5.0's known issues.

**How it shows.** The source goes away while a table is being copied, fetched or deferred. A tablet that reads it and has no data yet gets none until the source is back.

**Cause.** The newest checkpoint holds that table, and only the source can end the hold.

| Option | Against |
| --- | --- |
| Serve the last checkpoint before the hold | Later ones have been published for the other tables, with revocations and write checkpoints. A tablet that connects must get those. Where nothing later is needed, the leader already publishes no hold: in a repair of every definition, and for the first 2 s of a fetch. |
| Apply deferred changes from the row index | It would be right, for a deferral that is not in the spool. But passes are read by a session's tasks, and a leader publishes nothing without a session. Not built. |

**Open.**

**Test.** `known_issue_an_outage_during_a_copy_leaves_a_new_tablet_with_nothing`.
