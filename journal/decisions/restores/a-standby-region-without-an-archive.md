# A standby region without an archive

Far read replicas have every op, but no row index, and a leader cannot turn a change into ops without one. Only the last design was built.

| Option | Verdict |
| --- | --- |
| Rebuild the index from the store and Postgres after the disaster | It needs no foresight. But the index also holds joins, masks and ingest's progress, which are in no op. A wrong guess is a wrong row, and it reads everything while the fleet waits. |
| A voter in the far region | It works already. But of four voters with one far, one failure puts the far link into every commit. |
| Feed the voters' part to a replica | A second kind of feed, copy and recovery |
| **Keep a Raft learner there** | Chosen. Each new voter is one for a while, so it is fed, copied and admitted by code that the simulation has long run. |

The only change to a change of voters is that it no longer sweeps away every learner, but just its own. So one that an election cuts short can leave a learner behind, which `status` shows.
`voters recover` already took any node with a voter's data.

A region with plain replicas alone still starts afresh, and its tablets download everything.

Tests: `standby_region`, with a standby that lost nothing and one that lost commits. All of its nodes are on loopback.
