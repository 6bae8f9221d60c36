# A node that the harness had killed went on writing

**Found by** CI in a fresh clone of 0.5.0, in 1 of 2,267 tests. It is K42 of that release's list.

**How it showed.** In `a_copy_goes_on_after_its_receiver_has_restarted`, `wipe` got "Directory not empty" just after a kill.

**Cause, proved.** The harness kills a node by dropping its `Cluster`, and waited only for its port to close. That cancels the node's tasks, but not the jobs that they have
already handed to blocking threads. We killed a follower 720 times, twelve clusters at a time, and listed its directory at once and 100 ms later. Once, `age.draft` had become `age`.
A first try of 60 kills showed nothing. A real process that is killed writes nothing more, so the product was not at fault.

**Options.** Retrying the removal would hide the race, and leave it for `back_up`, `restore` and `start`. A disk that fails after the kill would serve only the nodes that are started
on a `Host` of the harness's making.

**Fix.** `Tasks` counts every blocking job of the node. `Cluster::settled` resolves once the tasks and those jobs have ended, and `kill` and `shut_down` wait for it. So it holds for every
test of that harness. It costs one counter for each job.

**Test.** `a_killed_node_has_no_write_left_that_could_land_in_its_wiped_directory` holds a write up across the kill. It failed before.
