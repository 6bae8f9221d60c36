# An ephemeral replica between feeders kept its disk

## The problem

Nine replicas with `--ephemeral` were stopped at once, three times, with every voter up. One of the 27 kept its data and its name, and exited with 0, so the next `erase` would have failed.
It was the one that another replica fed. A replica whose feeder was the leader did the same when both were stopped together.

A node wipes its disk only if its role is `replica`. While a replica looks for another feeder, its role is `starting`, and scaling in is just what takes its feeder away.

## Options

| Option | Verdict |
| --- | --- |
| Go by the role at the start of the drain, or by the last role | A replica that has lost every voter would then delete what may be the last copy of the data |
| **Wait up to 5 s for the role to settle** | Built. A replica that finds no cluster in that time keeps its disk. |

The race needs many replicas and several tries, so the test in `stop.rs` covers only the wait.
