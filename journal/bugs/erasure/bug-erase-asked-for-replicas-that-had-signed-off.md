# `erase` asked for replicas that had signed off, and an uninstall failed on the sign-off

**Found by** a tester of 0.5.0, and by the test of the Helm chart.

| What showed | Cause | Fix |
| --- | --- | --- |
| For 10 s after an ephemeral replica had signed off, `erase` rewrote every node and then failed. | Every node lists its recent callers, and `erase` took those for nodes with data. | At its end, `erase` drops the failure of a node that is silent, is no member, and is on neither the voters' lists nor the record. That also covers a replica which leaves during the erasure. |
| A learner that came to vote asked for every replica that had ever gone. | A learner keeps a list, and was told of no sign-off or `--forget`. | Both go to learners too. A learner that is down keeps the name, which costs one `--forget`. |
| At `helm uninstall` an autoscaled replica exited with 1. | The voters stop at the same time, so the replica cannot sign off. | `teardown` tells every node. If nothing has been read since, a failed sign-off is only a warning. A failed wipe still exits with 1. |
| An ephemeral replica with a full disk could not delete its data. | The wipe first writes why the directory is damaged. | It falls back to an empty file. |

**Tests.** `an_ephemeral_replica_leaves_no_data_and_no_name…`, which used to retry for those ten seconds,
`a_learner_that_comes_to_vote_asks_for_no_replica_that_has_gone` and `an_ephemeral_replica_need_not_sign_off_after_a_teardown`. The full disk has no test.
