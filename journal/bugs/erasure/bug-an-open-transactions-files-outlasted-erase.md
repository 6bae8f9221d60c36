# Bug: an open transaction's files outlasted `erase`

## What happened

With a large transaction open, `erase` said Done, and the leader still had that transaction's spool open. It has no name, so the check of the data directory could not see it.

We had listed this as lasting a moment, and meant the records that are read ahead: an erasure dropped their file, but a read that was under way held it until it ended. We had thought
the spool safe, since a transaction locks the rows that it has changed, and so nobody can delete them. That is false after a rollback to a savepoint
that [Postgres does not report](../postgres/bug-a-rolled-back-savepoint-is-published.md). Those rows are free, and stay in the spool until the transaction ends.

## Options

| Option | Outcome |
| --- | --- |
| Refuse to erase while a transaction is spooled | A forgotten session would block every erasure. Not built. |
| Drop only the spools that have savepoints | It rests on more reasoning of the kind that had just failed. Not built. |
| Tell each owner, and wait for its answer | There are two, on threads that may be blocked, and a deposed leader's may linger. Not built. |
| **Make each such file through one list, and close it under its owner** | Chosen. It waits for one read or write at most, and every later one fails. |

Both owners already coped with a failed file. Lookups go to the runs. The transaction, if it commits, is read again on a new connection, and that is the price: other tablets then wait about twice as long for it.

`an_open_transaction_keeps_no_file_and_still_commits_whole` counts the node's nameless files in `/proc`.
