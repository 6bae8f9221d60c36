# Ephemeral replicas

## The problem

`erase` must reach every disk that has held the data, so the voters remember each read replica for good. Behind an autoscaler, each replica that was scaled away then failed every erasure until an operator named it in `--forget`.

## The options

| Option | Verdict |
| --- | --- |
| Never list a replica that calls itself ephemeral | One that is killed keeps its disk, and `erase` would say that all is gone |
| Forget a replica after some days | The same, later |
| Sign off during the drain, and wipe at the end | A crash in between leaves a full disk that nobody remembers |
| **Stop, wipe, check that the directory is empty, and then sign off** | Chosen. Any failure leaves the name listed, which costs only a `--forget`. |

The wipe first marks the directory as damaged and removes that mark last, so a replica that is killed half way refills itself at its next start. A node in any other role keeps its disk, since a voter's may hold the only copy of a checkpoint.

**A wrong guess.** The sign-off first used the node's usual connections, and timed out: they run among the tasks that had just been stopped. Those tasks cannot be left running, since each report of theirs lists the name again. So the sign-off has connections of its own.

**The cost.** A pod cannot tell scaling in from a rollout, so the chart's autoscaled replicas also copy their data again after each upgrade. They serve while they fill.

Test: `an_ephemeral_replica_leaves_no_data_and_no_name_but_a_voter_keeps_its_disk`.
