# A deploy during a directory's outage stopped all sync for good

**Seen.** A tester of 0.5.0 deployed a config in which a directory began to grant the first source's rows, while that directory was down. Nothing was published after its return, even after a restart.

**Cause.** The directory was noted as away, and so awaited a marker through the first source. The pending config made the first source's commits wait for the directory, and the marker was behind one.

**Fix.** While any source is down or returning, commits wait only for what the active config has them depend on. The deploy then waits for a marker through every source that was sent after the last such commit. So a config that serves nobody yet stops nobody either.

**Cost.** None.

**Test.** `a_deploy_that_begins_to_read_a_directory_which_is_down_stops_nobody`.
