# Lost disks followed the old primary

- **Found by** a model, in a test of a failover that was followed by a power cut.
- **Showed:** `uri` listed both hosts, and the old primary started again unfenced. Voters with empty disks, or a backup from before the failover, took it. They served a deleted row, an earlier config and a revoked user, with no problem in `status`.
- **Cause:** The first writable host wins. Only the log's epoch made the leader pass one over, and the log was what had been lost.
- **Fix:** Before a cold start claims the record, it reads those of the other listed primaries. If one has a later epoch, or another history with a later timeline and higher op ids, it tries the next host.
- **Test:** `a_cold_start_passes_over_an_old_primary_that_is_listed_first`.

| Option | Outcome |
| --- | --- |
| Connect to the primary with the highest timeline | My first plan. A standby that was promoted by mistake would then take the cluster at any restart of a node. |
| Wait for an operator whenever two are primaries | Intact disks pass the old one over by themselves, and would no longer get that far |
| Look when ingest connects | The start has claimed the wrong record by then |
| **Compare records at the claim** | A later record proves that a cluster has moved there |

**Cost:** a listed host that drops packets delays a cold start by 5 s. **Left open:** if the new primary is down as they start, nothing that they can reach knows of it. Waiting for every listed host would stop each cold start after an ordinary failover. [A later fix](bug-lost-disks-took-silence-for-no-failover.md) waits only where data was lost.

**Two regressions.** The first fix compared epochs, or timelines where the histories differed. Another model went back to the old primary with `adopt`, and emptied the disks. The next restart then moved to the promoted
standby that had been given up, for its later timeline. `a_cold_start_does_not_return_to_a_promoted_standby_that_was_given_up` shows it.

The second fix compared the records' serials alone. A third model had the standby miss four deploys, so the old primary's serial was higher, and a plain restart left the new one.
That is `a_restart_stays_with_the_new_primary…`. So across histories two signs must now agree, and where they do not, the first listed primary is taken as before.
