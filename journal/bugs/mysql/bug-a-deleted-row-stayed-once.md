# A deleted row stayed on a tablet, once

**Found by** a model, in one run of `a_table_of_a_wildcard_keeps_its_rows_while_its_grant_is_revoked_on_mysql`. The tablet kept a deleted row for the test's 120 s. The repair had ended just as the node became ready.
550 reruns passed. **The cause is unknown.**

The test fails in the same way whether the tablet is sent a wrong checkpoint, is held or is refused. So we do not know that a row was wrong.

| Guess | What we found |
| --- | --- |
| The snapshot came before the delete | The table is followed again only after the grant, which comes later. |
| A session opened as the hold ended, and missed the news | It counts broadcasts around its first aim, and looks again at a bucket that changed before it was followed. |
| A wake-up was lost in the gate | The next keepalive would find the marks. |
| The tablet's enrolment waited for ever | Each cold start on MySQL calls for one, and [a refused one](bug-returning-tablets-waited-for-a-read-only-mysql.md) looks just like this. But we found no way for it to hang on a writable server. |
| A thread took the store's read lock twice, around a waiting writer | We found no such place on a returning tablet's path. |

We then put random sleeps at 13 places: in a session's opening and aim, and around the catalog's read, the snapshot, the repair's end and the markers. One node went through the test's steps 190 times with sleeps of up to
30 ms, and another with up to 200 ms. The grant came 0 to 400 ms after the restart. Every tablet got its one removal.
