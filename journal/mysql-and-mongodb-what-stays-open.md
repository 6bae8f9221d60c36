# MySQL and MongoDB: what stays open

These options were only reasoned about. None was built or timed.

| Limit | Option | Why not |
| --- | --- | --- |
| A write is not logged | Compare a table whose time of last write has no logged write to match | Any logged write hides it. Only comparing all the time finds every one. |
| A copy of MySQL that lacks nothing is followed | Ask for `adopt` at a server that was never seen as a replica | `SHOW REPLICAS` has no replica's replicas and no members of a group, so lossless failovers would need an operator. |
| A lagging replica confirms a write early | Refuse replicas | A replica cannot know what it has not received, and many are used on purpose. A read-only one does wait for its relay log. |
| A checkpoint has part of an `updateMany` | Join its changes | Events do not say which command made them, or that it has ended. MongoDB's own readers see that state too. |
