# On Postgres, steady truncations behind a late stream starve a table's readers

**Found by** a tester, also on 0.5.0. The stream was a second late, and a job truncated and refilled 30 rows twice a second. The table's readers got no checkpoint in 25 s. With `DELETE`, or with no lag, they waited under 3 s.

**Cause,** by reading. Each truncation gives the table new files, which bring a repair although the stream has applied it. The repair reads only once the stream has reached its snapshot, and by then the next truncation has ended it.

**It is open,** and has no test. A fix would skip the repair if a truncation in the stream explains the new files. That must not hide a rewrite in the same transaction, and none was tried.
