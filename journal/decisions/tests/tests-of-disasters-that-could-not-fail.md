# Which tests of disasters could fail

Each fix of [the simulation's disasters](simulating-disasters.md) was switched off in turn, and the archive's scenarios were run. Where those passed, so did the 32 seeds,
which were not tried for the third row.

| Without | Before | Now |
| --- | --- | --- |
| Going on after a founding that was cut short; one voter making the images | Their scenarios failed | |
| Giving up a dead branch | Its scenario failed | |
| Writing the new voters to the record before a restore | **Passed.** The power was cut only once the record named them, which without the fix is after the restore. | It counts from the start of the restore too, and fails. |
| Trying a failed import again | **No test** | `a_restore_on_demand_whose_import_fails_is_tried_again` fails. |
| Waiting for an operator when a branch is disputed | **No test** | A table of `choose`'s answers. Nothing runs the wait itself. |
| Empty voters restoring when a non-voter holds the data | **No test** | The restore beside a learner takes that path. |

## A leader that was lost for no fault

`the_log_enters_a_far_region_once…` once failed with `NotLeader`. Eight copies at the lowest priority, on two busy cores, repeated that in 3 of 80 runs. Its zones
had nothing to do with it, since no replica had started yet. The leader's tasks stood still while a follower's ran, and the follower rightly stood for election.
The harness's `write` took any change of leader for a failure. It now has the successor append what had not landed, and `agree` still demands each entry once and in order.
Allowing only one successor was not enough: in 2 of 120 runs that lost the lead too.
That a leader stays when nothing is wrong, or when it only grows slow, is tested in the simulation, where the machine's load does not matter.
