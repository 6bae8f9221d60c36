# A frozen leader kept a MySQL table locked

Found by a model, in a run of the checker with migrations and every kind of grant. The leader was paused just after it began a copy. Its successor could not read
that table, with error 1205, and tablets got nothing until the test gave up after 90 s.

## Cause

A page holds the table's metadata lock until the reader rolls back to its savepoint. The session's `wait_timeout` was seven days and its `net_write_timeout` an hour, since a reader
may wait for ingest. The app's next DDL queued behind the frozen session, and every other session behind that DDL. On Postgres, our sessions already had such limits.

## Options

| Option | Verdict |
| --- | --- |
| The new leader kills the old one's sessions | It cannot tell them from those of another cluster with the same login. |
| Short limits for the whole session | A live reader that waits for ingest would lose its snapshot, perhaps at every attempt. |
| **Limits of 30 s while a page has the lock** | Chosen. A page then must never wait for ingest, so rows that do not fit in the queue are dropped and read with the next page. |

It costs two more round trips a page, and a page that is far too large is sent in part twice. Only the first is, unless rows suddenly grow. It was not timed.

Reads by key, and of tables that cannot be paged, do wait for ingest with the lock. They kept the long limits, until [a later fix](bug-a-frozen-read-with-no-pages-kept-its-lock.md).

## Tests

`a_reader_that_freezes_in_a_page_loses_its_lock_on_mysql` and `a_page_that_ingest_does_not_take_keeps_no_lock_and_loses_no_row_on_mysql`.
