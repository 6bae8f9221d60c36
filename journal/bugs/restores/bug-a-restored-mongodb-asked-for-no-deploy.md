# A restored MongoDB asked for no deploy

- **Found by** a model, in the test of the clients and connectors.
- **Showed:** MongoDB and the disks were restored to before a deploy and a revocation. The leader logged that its last change was gone, and yet served the earlier config to the revoked user.
- **Cause:** [The guard](bug-a-restore-of-both-sides-passed-for-a-reboot.md) is decided as a cold start is planned. MongoDB's connector looked for its last change only afterwards.
- **Fix:** It looks beforehand too, with the same code.
- **Test:** `a_cold_start_beside_a_restored_server_waits_for_a_deploy_on_mongodb`, which was a known issue.

| Option | Outcome |
| --- | --- |
| Ask for the deploy where the rollback is noticed | [Rejected for MySQL](bug-signs-of-a-restore-that-went-unused.md), since the sign of a cold start is gone by then |
| Look without writing | A stream gives nothing until some later event arrives, so an idle set would never answer |
| **Write a barrier, and look** | A database that has never had our id is left alone |

**Cost:** each connect has one more majority write and change stream, which was not timed. Disks that are empty, or older than MongoDB's backup, still see no sign.
