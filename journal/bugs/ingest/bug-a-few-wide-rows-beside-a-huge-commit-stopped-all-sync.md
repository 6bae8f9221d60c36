# A huge commit that also touched a few wide rows stopped all sync

**Found by** a tester of 0.5.0.

**How it showed.** One transaction imported 120,000 rows and changed a caption in 40 rows of 2 MB. Every leader then failed with "a change needs a log entry of 86411350 bytes".

**Cause.** The few other changes of a commit that is set aside all went into one entry, since no later stream could resume among them. Their only limit was on their bytes in the stream,
which has neither unchanged large values nor a row's copies. They also skipped the checks for room, reserved ids and an era's end.

**Fix.** They go at the log's pace, like any other change. The log marks the open transaction as set aside, by a reserved hash of its tables. A stream that finds the mark passes over the
commit, and has its tables copied. An older leader takes the mark for a gap, which is safe.

**Cost.** A change of leader in the middle of those few changes copies their tables too.

**Tests.** `the_few_other_rows_of_a_huge_commit_may_outgrow_an_entry` and `a_leader_that_finds_a_part_of_those_rows_copies_the_commits_tables_and_keeps_the_slot`.
