# One failed read left a standby region waiting for the old voters

In the standby drill, a segment in the middle of the archive's log could not be read. The new voters then waited for the old ones, even once it could, and `status`
did not mention the archive. A second `voters recover` gave a cluster of one voter.

An empty coordinator goes on with the voters that it has found. After half a restore it was no longer empty, and its log named the archive's voters.

The first fix kept a restore that `voters recover` began from returning until it was done. That did not outlast a restart: the coordinator's log still named the old voters.

| Cure | Verdict |
| --- | --- |
| Empty the node after each failure or restart | It throws away the image, and needs the command again. |
| Keep the operator's word in a file | One more state on disk, for recovery to allow for |
| **Write the new voters to the record in Postgres, before any of the log is taken** | Chosen |

Half a restore is then a disk from before a change of voters, which recovery already knew how to start, so the loop that persisted is gone. One rule had to learn it too: a spoilt log's
own list of voters no longer has to answer if the record is later.

The tests are `new_voters_outlast_a_failure_in_the_middle_of_the_archives_log`, `new_voters_outlast_a_restart_halfway_through_a_restore`, and in the simulation
`voters_under_new_names_restore_although_their_power_fails_at_any_moment`.
