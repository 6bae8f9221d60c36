# MySQL and MongoDB: what stays open

None of these options was built. For two, we tried what the server can tell us.

| Limit | Option | Why not |
| --- | --- | --- |
| A write is not logged | Compare a table whose time of last write has no logged write to match | Any logged write hides it. Only comparing all the time finds every one. |
| A copy of MySQL that lacks nothing is followed | Ask for `adopt` at a server that was never seen as a replica | `SHOW REPLICAS` has no replica's replicas and no members of a group, so lossless failovers would need an operator. |
| The same, if it is a copy of the disk | Compare the server's id and its time of start | It has the id, the GTIDs and the binlog of a plain restart, which must need no operator. |
| A MongoDB that the address has left confirms writes for five seconds | Check the address before each write checkpoint, as on MySQL | The driver needs a whole new client for that, with its own lookups and its own connections to every member. At MySQL's 40 a second that would load the source, and at a harmless rate it would delay every write checkpoint. Failovers within a set do not need it, since a deposed primary fails the marker's majority write. |
| A lagging replica confirms a write early | Refuse replicas | A replica cannot know what it has not received, and many are used on purpose. A read-only one does wait for its relay log. |
| A checkpoint has part of an `updateMany` | Join its changes | Events do not say which command made them, or that it has ended. MongoDB's own readers see that state too. |
| MongoDB with no post-images publishes nothing in a backlog of over five minutes | Publish on the way | The server has forgotten those versions. An update's event has only what it changed, and we do not keep documents. So the first whole state is the present. |
| `verify` fails past MongoDB's window | Go on under a later snapshot, as a copy does | It compares sums of one checkpoint, which rows of two times do not have. |
| `collMod` can abort a transaction | [Four were weighed](../mongodb/mongodb-collmod-aborted-transactions.md) | Any transaction may begin between our look and the change. |
| PowerSync Service empties a record in its collection | Keep it elsewhere | Its user may write nowhere else. The leader writes the record again, and moves it once `_bucketsync` is granted. |

## Unlogged writes

On MySQL 8.4, an unlogged update moved the table's `UPDATE_TIME`, and a rollback did not. So that could find one on a table with no logged write in the same few seconds, as it does during a load. But it has whole seconds,
and was NULL after a restart, so it proves nothing. A failover now [has every table checked](bug-a-replica-with-another-past.md), which finds them too.

## `updateMany`

On MongoDB 7.0, one of 5,000 documents gave 5,000 events with 5,000 times. None had a session or a command's id, even with expanded events, so they look like single updates. Waiting for a pause
would not do: the command itself paused for up to 15 ms, and steady writers never do.

## A connect that timed out

A test's first connect to MongoDB once failed with code 50, on a busy machine. We suspected that a slow disk could keep us from connecting at all. But the test had just changed
`writeConcernMajorityJournalDefault`, and after that a majority read waits for the next write. On an idle 7.0, it outlasted our 9 s after four changes of six, and ended within 19 s. With a write in between it took no time.
A node tries again, and now the tests do too.
