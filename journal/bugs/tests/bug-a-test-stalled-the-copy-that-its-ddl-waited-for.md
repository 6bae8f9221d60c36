# A test stalled the copy that its own DDL waited for

**Found by** CI, with `COPY_SEED=7705207122251170527`. `every_disturbed_copy_ends_with_the_sources_rows` stalled the log, and ran `CREATE INDEX CONCURRENTLY` twice on a table with no key. The second never ended. That seed hung again in 1 of 18 runs,
with the index waiting for a connection of ours that was idle in a transaction.

**A wrong guess** was the new gate for the disk, which makes a copy sleep. But the code that makes way for such DDL had not changed.

**The cause,** from reading, is in the test. The copy of a table with no key needs one snapshot throughout. It gives way once by starting again, and the second time makes the session wait, as the manual says, or it might never end.
The test ended its stall only after the DDL, so each waited for the other, whenever the copy had started again in time.

| Option | Verdict |
| --- | --- |
| Always give way | A nightly `REINDEX CONCURRENTLY` of many tables could then keep the copy from ever ending |
| Do not draw that DDL twice | It changes the seeds' draws, and leaves the wait untested |
| **End the stall before the second such DDL, on a table with no key** | Chosen. The draws and every check of rows are the same. |
