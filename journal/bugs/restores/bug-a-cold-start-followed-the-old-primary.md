# A cold start followed the old primary

- **Found by** a model, as what [an earlier fix](bug-lost-disks-took-silence-for-no-failover.md) had left.
- **Showed:** `uri` listed two hosts. After a failover the old primary ran again, the new one was down, and the voters started with disks from the moment of the failover. They served the old primary's rows.
- **Cause:** A cold start waited for a silent host only if the record showed that the log had lost entries. But that record was the old primary's, which knew no more than the disks did.
- **Fix:** Every cold start asks every listed host before it does anything else, and `status` names one that is silent. That deleted three exemptions: a log that seemed whole, one from the archive, and `voters recover`.
- **Tests:** `disks_from_the_moment_of_a_failover_do_not_follow_the_old_primary` and `a_first_start_does_not_take_an_old_primary_that_no_cluster_has_read`.
- **Cost:** After a power cut that one listed host does not survive, an operator has to take it out of `uri`. So after each restart of a single node, while a host is down.

| Option | Outcome |
| --- | --- |
| Wait only if the log has lost entries, as 0.4.1 does | The evidence comes from the server that is in doubt |
| Excuse a log that the archive has brought up to date | An archive that has been away since before the failover has the same bytes as a sound one |
| Excuse `voters recover` | The operator's word is about voters, and says nothing of the database. It is now refused at once, with the host's name. |
| Excuse a host that the cluster has left for a later timeline | The source may have failed back to it since the disks were saved |
| **Always wait** | A delay, which `status` explains |

**The same mistake elsewhere.** The check returned early if the server that answered had no reservations in its record. An old primary from before the cluster's first start is
such a server, so emptied voters founded a new cluster on it. A server with no reservations now ranks below any primary that has some.

`a_cold_start_gets_past_a_first_host_that_is_silent` demanded the opposite, and was replaced by a test that the frozen host is named, and that the start goes on when it thaws.
