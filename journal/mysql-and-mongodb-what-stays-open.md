# MySQL and MongoDB: what stays open

These options were only reasoned about. None was built or timed.

| Limit | Option | Why not |
| --- | --- | --- |
| A write is not logged | Compare a table whose time of last write has no logged write to match | Any logged write hides it. Only comparing all the time finds every one. |
| A copy of MySQL that lacks nothing is followed | Ask for `adopt` at a server that was never seen as a replica | `SHOW REPLICAS` has no replica's replicas and no members of a group, so lossless failovers would need an operator. |
| A lagging replica confirms a write early | Refuse replicas | A replica cannot know what it has not received, and many are used on purpose. A read-only one does wait for its relay log. |
| A checkpoint has part of an `updateMany` | Join its changes | Events do not say which command made them, or that it has ended. MongoDB's own readers see that state too. |
| Fetches by key never end under steady writes | See below | |

## Fetches by key

MySQL does not say where in the binlog a snapshot lies. We know only two bounds, and a row that is written between them needs
another fetch. Under steady writes there always is one. Cascades that have a table compared starve in the same way.

- Minimal images are assignments, so those between the bounds could be laid over the fetched row. That needs every write since the
  lower bound, and does nothing for cascades or virtual columns.
- Ingest could pause, fetch under a later snapshot, and have the stream look ahead to prove that those keys were not written meanwhile.
  That ends for all but hot rows, and is the one to try first.
