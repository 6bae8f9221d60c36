# An open connection passed for the primary

**Found by** a model, in a test of 0.4.1's failovers. The MongoDB half was a known issue.

**How it showed.** A Postgres standby was promoted and the address was moved, or both hosts were listed, while the old primary ran on. For all of 60 s tablets got no
new commit, 25 write checkpoints came without their write, and `status` was clean. On MongoDB the same lasted five seconds.

**Cause.** An address moves without closing connections. [MySQL had a check](../mysql/bug-an-old-mysql-primary-confirmed-writes.md), but `confirm_primary` had a default body that said
yes, so the other two sources passed without ever having been asked. The default is gone.

## The rule

A write checkpoint needs a new connection, begun after its request, that finds the same writable server. Another server ends the session. Anything else withholds the number
and leaves the stream alone, so that a full server does not stop all sync. The check also runs every 3 s, and `status` shows a refusal.

## Where the check goes

| Option | Verdict |
| --- | --- |
| Inside the marker's call, with a sleep to space the logins, as MySQL did | The sleep holds up every marker, and those beside an archive are due every 15 ms. A request that comes during the sleep also misses that check, and waits for two. |
| Trust a check for some milliseconds | It only narrows the window. |
| **A queue of its own, before the markers' queue** | Built. Requests that wait together share one check, and markers keep their pace. |

The checks are at least 50 ms apart, and 250 ms on MongoDB. A test sends 500 requests from 100 users and counts the logins in Postgres's log. A lone request waits for no gap.
The figure for MongoDB is an estimate: a new client opens two connections to the primary, and small hosted clusters limit the rate of those. Its `hello` needs no login.

The old check also asked the wrong connection. Markers have a second one, which is opened later and may itself have reached another server. The check now compares with the session's server, and the second
connection is used only if it has the same instance.

## Postgres

| Question | Options | Choice |
| --- | --- | --- |
| Is it the same server? | The system id and timeline miss a clone. | The start time, which now comes with each login's first query. |
| The application has taken every connection | Withhold, so that a storm of connections also stops write checkpoints. Or send a cancel request with our own key, which needs no login, but whose failure is only silence. | Try again as a WAL sender, since those have places of their own. |
| Both hosts are listed, and both answer | The record shows a successor only once a leader has been there, and none has. | Ask every other host, and every other address of each name, for a later timeline of the same system. |
| Another listed host is silent | To withhold is exact, but one host is down after every failover. | Pass it over after 2 s, and ask it in the background until it answers. |
| The old primary is fenced by `default_transaction_read_only` | Our sessions override that, so we never saw it. | The check's connection leaves it alone. A value for the server or the database withholds. One for our role says nothing of the app. |

**A wrong guess.** "A later timeline is the successor" is false once an operator has adopted the old primary again and left the standby running. An existing test has that story. Such a standby's
record names its own timeline and is not the later of the two, so the check reads both records before it leaves.

**The same mistake elsewhere.** The cluster's witness keeps a connection for as long as its node leads. It would have recorded changes of voters on the old primary. It now checks too.

Poolers that drop our settings or replication are refused already. Behind any other proxy, the start time is that of the server which a new client is given.

## What is left

A listed standby that is promoted while it is cut off from the leader cannot be told from one that is down. Nor can the leader know of a server that `uri` does not lead to. In both cases a writable old
primary confirms writes until it is stopped or made read-only.

**Tests.** `old_primaries.rs` in ingest, `every_connection_leaves_an_old_primary_that_runs_on`, and `on_mongodb_a_server_that_was_just_left_confirms_no_write`.

## MongoDB's journal setting

`writeConcernMajorityJournalDefault` was read once for each stream, and a reconfiguration can change it under one. Reading it every few seconds leaves those seconds open. So the
[barrier](../mysql/bug-sources-that-show-what-they-may-lose.md) is now always written, as it already was for a user who may not read the setting, and the code that read it is gone. It costs one majority write for each batch.
The test now changes the setting under an open stream. It passed even with no barrier, because a lone change waits for one anyway. With two changes in a row it fails 3 times of 3.
