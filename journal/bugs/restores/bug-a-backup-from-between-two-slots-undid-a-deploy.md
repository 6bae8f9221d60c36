# A backup from between two slots undid a deploy

**Found by** the simulation: seeds 4200507 (`--disasters --several`) and 4202395 (`--disasters`) on ce3f7259.

**How it showed.** Postgres was recovered to a point in time, and the nodes' log came from old disks or a lagging archive. The earlier sync config was
served again, although [the guard](bug-a-restore-of-both-sides-passed-for-a-reboot.md) should have waited for a deploy.

**Cause.** The guard's sign is a restart without the slot that was expected. Both logs ended after a lost slot had been given up, and before the next was
made. Such a log expected no slot of its own. The record's slot counted only if another dataset had made it and had also written the last reservations.
That exception was there on purpose, to spare a needless deploy. But the gap is not short: a new slot waits for every open transaction.

| A log with no slot expects | Verdict |
| --- | --- |
| Its own too, if the record says that it once made one | It mends both seeds' case. The test then still failed for a new dataset that had dropped its predecessor's slot and had yet to make its own. |
| A slot only across a new timeline | It misses base backups. |
| **That of the last dataset to write reservations, if the record says that any slot was made** | Chosen. It has no special case. |

**Cost.** One needless `deploy`, if Postgres restarts and the cluster makes a cold start, both between two slots. A base backup of that moment looks
the same. A first start, a start after `teardown` and a failover still ask for nothing.

**Test.** `a_backup_from_between_two_slots_undoes_no_deploy` failed before, with the seeds' message. The seeds themselves do not repeat on the changed code.
