# A frozen read with no pages kept its lock

**Found by** a model, in [the fix for pages](bug-a-frozen-leader-kept-a-mysql-table-locked.md). A leader that froze in a fetch by key, or in a table that cannot be paged, kept the table's metadata lock for
an hour or a week. DDL waited, and the app behind it.

**Cause.** Those reads wait for ingest with the lock, and the server cannot tell that from a freeze. So they had the long limits.

| Option | Verdict |
| --- | --- |
| 30 s, as for pages | With a slow disk, the copy might fail at every attempt. |
| Pages by `OFFSET` | It reads the table once for each page. |
| Drop the rest of the answer when ingest stalls, and skip what was sent the next time | Each stall costs the source a whole scan. |
| Spool the answer to a file | It takes room for the table, and erasures would have to wait for it. |
| **30 s, and four times as long after each read that lost its session** | Chosen. A slow leader wastes a few attempts at most, and only it can keep a lock for longer. |

The sessions that find cascades, complete rows and estimate a table's size had no limit on one side or both. They now use the same function.

**Cost.** Two more round trips for each fetch by key, and for each copy. It was not timed.

**Tests.** `a_reader_that_freezes_in_a_table_with_no_pages_loses_its_lock_on_mysql`, `a_reader_that_freezes_in_a_fetch_by_key_loses_its_lock_on_mysql` and
`a_read_that_ingest_was_too_slow_for_has_longer_the_next_time_on_mysql`. All three failed without the fix.
