# Rows that a savepoint took back were published

## What happened

On Postgres 15, this gave a tablet 20,166 rows where the table has one. Checksums matched, and `status` said Healthy. No release had the bug.

```sql
BEGIN; INSERT INTO t VALUES (0, 'kept'); SAVEPOINT a;
INSERT INTO t SELECT g, repeat('x', 200) FROM generate_series(1, 30000) g ON CONFLICT DO NOTHING;
ROLLBACK TO a; COMMIT;
```

## The cause

[The spool](../../decisions/postgres/spooling-open-transactions.md) trusted Postgres to report the abort of every subtransaction whose changes it had sent. Read with SQL, the slot
gave 20,166 inserts, a commit and no abort, on 14.23 and 15.18.

`reorderbuffer.c` marks a subtransaction as streamed only if it still has changes in memory when the piece ends. One that was spilled to disk is read
back 4,096 changes at a time, and if it has more than that, the last read leaves none. Postgres spills in spite of streaming in two cases:

- Its buffer fills in the middle of an upsert, or of a row with a TOASTed value.
- It is decoding below the stream's start, as after each change of leader.

A later piece with more of the same subtransaction hides the fault, so 50,000 and 100,000 rows were fine. Version 18 has the same condition. It passed
the example only because it drops changes that it finds already aborted.

The tests missed it because they use pieces of 64 kB, which never hold 4,096 changes.

## Options

| Option | Verdict |
| --- | --- |
| Pieces too small for 4,096 changes | Does nothing after a change of leader. |
| Distrust a subtransaction that sends 4,096 changes in one piece | The count includes TOAST chunks and unpublished tables, which we never see. |
| Read again every spooled transaction that has a savepoint | Sound, but ORMs and exception blocks make savepoints all the time. Each would restart the copies. |
| Ask Postgres, and leave out the aborted subtransactions' messages | Needs an id for each message, and a second way to judge declarations and empty transactions, for a rare case. |
| **Ask Postgres, and read the transaction again if one was aborted** | Chosen. It ends as every other doubt of the spool does. |

At the commit, `pg_xact_status` is asked about the subtransactions that are left in the spool. A rollback has its status before the commit is written, so
there is no race. The query also proves that it has reached the stream's own server. If it fails, the transaction is read again too. It costs one short
connection for each spooled transaction that has savepoints, and nothing for the others.

## The test

`spool::a_rollback_that_postgres_does_not_report_gives_no_rows` starts a stream in the middle of the savepoint, which makes the spill certain.
