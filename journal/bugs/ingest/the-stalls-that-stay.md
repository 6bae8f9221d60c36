# The stalls at full size, and those that stay

Each figure is of one run of a debug build, on a busy machine.

| Run | Result |
| --- | --- |
| 1.1 million orders in four joins expire together | 1,389 MB written, against 1,888 MB for a commit that does the same |
| Three voters of 0.4.0 are stuck at a row that needs an entry of 79 MB, and are upgraded one by one | They went on, the row arrived, and `verify` passed |
| A node of 0.4.0 is stuck at those orders, and is upgraded | Its tablet had the right rows after 113 s |

## A budget of 256 MB

[A benchmark](../../measurements/the-grown-load.md) once saw 303 MB. We sampled a lone voter's anonymous memory every 10 ms, with one tablet, and did not get past the budget. That benchmark was not run again, so its cause is still unknown.

| Step | Peak, MB |
| --- | --- |
| Insert, move and verify 30 rows of 14 MB | 208, 152, 143 |
| Commits of 1 and 3 million rows | 121, 149 |
| Update a million of those, and verify all | 135, 134 |

## What stays

| Stall | Why | It ends |
| --- | --- | --- |
| Postgres crashes at a write during a concurrent detach | Its WAL sender dies before it sends anything of that write. Stopping at a pending detach would race with it, and refusing such publications would break setups that never detach. | With a new slot, or `FINALIZE` |
| An emptied voter whose name is late runs as a replica | Without `--advertise` it cannot be told from a new replica, which must be able to start while a voter is down | When DNS follows: `an_emptied_voter_that_has_become_a_replica_votes_once_its_name_follows` |
| A new leader waits for a lock on large objects | Only the record shows that the source is still ours, and has not been restored | With the lock |
| A user with over 10,000 distinct ends is refused in an outage | [Coarser buckets](../holds/bug-a-long-outage-took-lasting-grants.md) cost every timed row a third copy | With the outage |
