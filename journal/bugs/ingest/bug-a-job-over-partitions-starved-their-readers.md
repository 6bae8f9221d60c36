# A job that went from partition to partition starved the table's readers

**Seen.** A tester of 0.5.0 updated twelve partitions in turn, one in each commit. The table's reader got no checkpoint for as long as the job ran.

**Cause.** The readers' wait, and the count of huge commits, were kept for each table. Each partition was released after its one commit, so both began again while the next partition held the same readers.

**Fix.** Both run from the last moment at which no table was deferred. After such a moment, no table is deferred for 300 ms, so that the readers wake.

**Cost.** Jobs on unrelated tables that overlap count as one, so the stream may stop for them sooner.

**Test.** `the_readers_wait_goes_on_while_one_table_after_another_is_deferred`.
