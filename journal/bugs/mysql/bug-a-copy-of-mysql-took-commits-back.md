# A copy of MySQL took published commits back

**Found by** a model that read the manual, which admitted it.

**How it showed.** The address led to a writable server that lacked a published commit. Every table was compared with it, so tablets lost that commit, even if it was a revocation.

**Cause.** Such a server was taken to have lost the commit for good. But it may be staging's copy, or a replica that was promoted while the primary's disk is sound.

| Option | Verdict |
| --- | --- |
| Ask for `adopt` only at a new server id | A copy of the disk keeps the id. |
| Ask at a server that was never seen as a replica | `SHOW REPLICAS` has no replica's replicas and no members of a group, so lossless failovers would stop too. A lagging replica would pass. |
| Ask only if a lost commit changed a synced row | It needs a second set of GTIDs in the cursor, and a copy may have read later commits than the stream. |
| **Ask whenever another process lacks what was read** | Chosen. |

**The fix.** `standing` objects, before anything is written to that server. If the GTIDs are all there, it also reads the last one from the binlog, as `resume` does, in case they were used again.
So a cold start sees that sign of a restore too. `resume` makes sure that it has reached the process that was judged.

The process that was being read is no copy, so a reset of its binlog still only has the tables compared.

**Cost.** A lossy failover or a restore needs an operator, where 0.4.0 went on. We had first refused this fix for that reason, but the service may delay and may not take back. After a restart
or a failover, the last transaction is sought in the binlog twice.

**Left.** A copy that lacks nothing looks like a promoted replica. And no reader can keep MySQL from losing the commit.

**Tests.** `a_writable_server_that_lacks_a_published_commit_costs_a_wait_on_mysql`, which was a known issue, and `a_cold_start_beside_a_restored_server_waits_for_a_deploy_on_mysql`. The contract, the checker and
`failovers_and_restores_cost_only_the_lost_rows_on_mysql` now play the operator.
