# MySQL: following a database that we cannot write, and that names no columns

## The problem

The design assumed a writable table for markers, and `binlog_row_metadata=FULL`. PowerSync's setup asks for neither, and its users' settings
must work unchanged. So there is no marker row to bound a snapshot or a write checkpoint, and a table map gives types but no names or labels.

## Bounds

`gtid_executed` is a lower bound on a snapshot, and no upper bound: a commit is visible a moment before it is in that set. But a commit is in
the binlog before it is visible. So the binlog's end, read afterwards, is an upper bound. A marker is that end, queued in memory until the stream passes it.
It costs the source two queries and no commit. It also carries `gtid_executed`, which shows a dump that was loaded around the binlog.

## Definitions

| Option | Why not, or why |
| --- | --- |
| Require `FULL` metadata | Existing servers would be refused, and old binlogs lack it after it is set. |
| Replay DDL on a model of the schema | Needs a parser for all of MySQL's DDL, and a mistake in it is a silently wrong row. |
| Use today's catalog if the types fit | Two `INT` columns that were swapped while we lagged put rows in other users' buckets. |
| **Use today's catalog only where it is proven to hold** | Chosen. |

A reading of the catalog has the same two bounds. A definition holds from its upper bound on, until the stream shows DDL on its table. In between, the
table's rows are dropped and it is copied again. The cursor has a 32-bit digest of each definition that holds, so a new leader needs no stored schema: it reads
the catalog, and trusts the tables whose digests match. DDL is parsed only for the names of its tables, and anything unknown names them all.

## Copies

A snapshot's transaction keeps a metadata lock on each table that it has read. An `ALTER` waits for that, and the whole application waits behind the `ALTER`.
Postgres's copies watch for waiters, but here that needs the `PROCESS` privilege. Renewing the snapshot for each page would not do for `verify`.
`ROLLBACK TO SAVEPOINT` releases the lock and keeps the snapshot, so each page does that.

With no lock, a `RENAME` can put an older table in our table's place, and MySQL reads it with no error. So a read ends by waiting for the stream to reach the
binlog's end, and fails if it has seen DDL on the table.

## Restores

A restored server hands out the same GTIDs again. The cursor has the last transaction's original commit time, to the microsecond, and the stream resumes one
transaction early to compare it. A hash of its content would add nothing, and would differ on a replica with other settings. If that transaction has been purged,
only the same run of the server is believed. Its start is exact once the session's `timestamp` is pinned, since `Uptime` is counted to that.

## Wrong guesses

- That a savepoint around `CREATE TEMPORARY TABLE`, or a write to a MyISAM table, leaves rolled-back rows in the binlog. With GTIDs, none of the ways that we
  tried does. The test writes the rollback into the stream instead.
- That the reader could queue a few small batches and then wait. A fetch ends only when the reader reaches the binlog's end, and ingest may be pausing the stream
  for that fetch. So the reader goes on for up to 1 MB.
