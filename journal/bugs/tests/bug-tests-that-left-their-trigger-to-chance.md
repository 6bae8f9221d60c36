# Tests that left their trigger to chance

## The problem

`kills_and_pauses_under_the_fieldline_load_and_folding` once failed on a quiet machine with "no tablet was away for longer than the
history". Nothing was wrong with the service. The assertion shows that the run was as hard as it claims, and three draws had to agree for that:
a tablet stays away for 1 to 12 s, one compaction in four folds, and the tablet picks a node that has folded past it. A fold also needs a new
era, which the leader opens only now and then. A quiet machine ends the faults sooner, so it has fewer draws.

## The options

| Option | Why, or why not |
| --- | --- |
| Longer absences, or more folds | It changes the load, and leaves a smaller chance. |
| Go on until a tablet is reset | The assertion could then fail only as a timeout. |
| **Make the cause happen, and assert the effect** | Kept. One more tablet syncs before the faults, and stays away. Before it returns, every node is compacted until `checksum` says that the tablet's checkpoint is folded. |

## The same mistake elsewhere

No assertion, load or seed changed. Each test gained a step.

| Test | What was left to chance | Now |
| --- | --- | --- |
| `without_folding_no_kill_or_pause_…` | A flaky tablet hangs up inside a download | Six more tablets do, and resume after the first fault |
| `…_restored_from_…_never_goes_back`, both | The one tablet that is known to be ahead of the backup keeps its rows | Every node's resident tablet is ahead of it |
| `migrations_and_deploys_are_followed_…`, both | Three migrations are drawn, and a deploy is not overtaken | The faults repeat until that is so |
| `a_lone_node_that_dies_in_mid_compaction_…` | A kill after 10 to 175 ms beats the command | A thirteenth round holds a merge, which the command waits for |
| `the_first_copy_outlives_its_leader_…` | Two kills land inside one copy | A proxy passes each connection to Postgres only a few MB until the kill |
| `a_thousand_flaky_tablets_…` | Enough tablets roam, and each node strips or folds, in 18 s | The load goes on until they have |
| `compaction_is_measured_…` | A change arrives within 2 s | The benchmark's phase lasts until one has |
| `a_tablet_that_waited_for_a_lost_peer_…` | The peer stays paused until the replica gives it up, after 5 s. It was resumed when the stream ended, which in one run of seven was at the loss of readiness, after 3 s. | It is resumed once the replica has another root |

We left the write checkpoints of the first of those, since two tablets ask for one after every checkpoint. We also left "no damage was noticed",
where one of the kinds of damage always cuts a file short.
