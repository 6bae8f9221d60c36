# Lost disks took silence for no failover

- **Found by** a model, in a test of [an earlier fix](bug-lost-disks-followed-the-old-primary.md).
- **Showed:** The old primary ran again while the new one was down. Voters with empty or old disks followed it, and served its rows.
- **Cause:** A listed host that did not answer counted as one that had not taken over.
- **Fix:** If the record knows of entries that the log lacks, a cold start waits until every listed host has answered, and `status` names the silent one. A log that the archive has brought up to date does not wait, nor does a start by `voters recover`.
- **Tests:** `empty_or_old_disks_do_not_follow_an_old_primary_while_the_new_one_is_down` and `empty_disks_go_on_once_a_dead_host_is_no_longer_listed`.
- **Cost:** After the loss of every disk, a dead host has to be taken out of `uri`.

| Option | Outcome |
| --- | --- |
| Wait at every cold start | A power cut that a standby does not survive would need an operator |
| Wait only if the server has restarted since the record was written | An old primary that was only cut off has not |
| Excuse the host that the cluster last left | The source may have failed back to it |
| Name `voters recover` as the way out | My first message did. That command is refused while the voters can start by themselves. |
| **Wait if the log has lost entries** | No plain restart has |

**What was left.** Disks that have all that the old primary knows of give the bytes of a power cut with a dead standby.
[Every cold start now waits](bug-a-cold-start-followed-the-old-primary.md).
