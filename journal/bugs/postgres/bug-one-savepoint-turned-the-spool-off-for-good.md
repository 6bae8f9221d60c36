# One rollback to a savepoint turned the spool off until the next reconnect

**Found by** a tester of 0.5.0.

**How it showed.** After a job had rolled back to a savepoint, an import of 2.5 million rows delayed every tablet, and `status` showed nothing.

**Cause.** A stream that follows a failure of the spool has none, and nothing ever ended that stream.

**Fix.** That stream notes where the WAL ended when it began. Once it is past that, and has paused, it says so. Ingest starts the stream again within the session, after a commit at which no table is being copied.

**Cost.** One more start of the stream for each failure, for which Postgres may decode some WAL again. [The decision](../../decisions/ingest/a-failure-that-recurs.md) explains the pause.

**Tests.** `huge_commits_are_set_aside_again_after_each_that_outgrows_the_spool` and `a_detour_ends_past_the_failure_and_lasts_longer_while_failures_keep_coming`.
