# A restore of MySQL and the disks undid a deploy

Found by a model, in a review of the manual. Old disks beside a restored MySQL served the sync config of their backup. The record, if there was one, had gone back with the server.

On Postgres, a cold start that sees a sign of a restore waits for a deploy. The MySQL connector gave no such sign. It now does if the server lacks GTIDs that the log has read, or has used them again, which a read-only login can see.
A promoted replica that lagged looks the same, so that costs a deploy if most voters were down.

| Other sign | Why it is not used |
| --- | --- |
| The binlog is purged past the log | Sound disks show that after any long outage, which must end by itself. |
| The server has restarted | So it has after a power cut. |

Disks that are older than the server's backup leave no sign, and nor do old disks alone with no record. The quick start makes the record's table for that reason.

Test: `a_cold_start_beside_a_restored_server_waits_for_a_deploy_on_mysql`.
