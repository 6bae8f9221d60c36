# A backlog behind the log

## The problem

A voter kept at most 512 MiB of log, which is 97 s at 25,000 changes a second. A node that was away for longer copied the whole store,
whatever its size. A sender kept 8 GiB for a copy, or about 26 minutes. A copy that took longer found the log gone, and began again for ever.

## Options

Only the last was built. The figures for the others are arithmetic, for 100 GB of log.

| Option | Outcome |
| --- | --- |
| Raise the two limits | Our first thought. But a start reads and checks the whole log, so a restart would take 13 minutes at 125 MB/s. Each entry has a slot in memory, and each of 3,000 files is held open. Every voter would also use that disk all the time. |
| Index old files lazily, and let Raft read them | Raft asks for the id and the membership at any index. That needs a stored summary for each file, and so a new format that release 0.3 must tolerate. |
| Have the receiver follow the log while it fills | It moves the disk's cost to the receiver, but does nothing for a node that was away. It also needs a second log, since the first belongs to the old data until the copy has been checked. |
| **Leave trimmed files on the disk, outside the log** | Chosen. No format changes, a start only lists them, and each costs 24 bytes of memory. Release 0.3 deletes them on opening. |

A read replica needed no change: its feeder reports an earlier first entry. A voter that Raft finds too far behind already left Raft to take a copy.
It now first pulls committed entries, by a new request. A flag on `Pull` would have been shorter, and wrong: release 0.3 ignores
unknown fields, so it would have sent entries without the row index's part.

## Who needs it

Keeping as much log as data at all times would double the disk. So the backlog is kept only for a node that lacks it.

| How a voter knows | Outcome |
| --- | --- |
| The node is silent | Misses a node whose disk hangs, and needs a timer for the time between its return and its first pull. |
| Survey everyone | Each voter would hold a connection to each of hundreds of replicas, and some cannot be called. |
| **Each node's regular calls say where its log ends** | Chosen. The last word of a node that has gone is just what it will need. |

One number was not enough. A voter that has restarted knows only its log's base to be committed, which can lie before the backlog. It would
have looked beyond help, and its own first call would have deleted what it came for. So a call gives both the committed end and the end.

## Limits

A byte of log is taken to cost as much as a byte of copy. That is a guess: applying is dearer than copying, but a copy is also read again to be
checked, and needs room twice. The rates have not been measured against each other.

A full disk stops a node, so the backlog yields first, even to a copy under way. A sender without room for a copy's worth of changes still cannot
finish one. Age and `erase` remove the backlog as they do the log.
