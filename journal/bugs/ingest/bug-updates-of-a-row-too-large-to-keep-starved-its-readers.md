# Updates of a row that is too large to keep starved its readers

**Found by** `a_row_that_is_too_large_to_keep_may_change_all_the_time`, which failed with "the readers starve" on a very busy machine.

**How it showed.** A row has two values of 9 MB, of which only one can be kept, and a small column changes up to 200 times a second. With too little processor time,
the table's readers got no checkpoint for 90 s.

**Wrong guess.** A recent change to queries or to scratch files had slowed large rows. Builds from before and after those changes took the same time:
2.4 and 2.6 s on an idle machine, and 44 and 46 s on a core shared with two busy loops.

**Cause.** Each update copied the kept 9 MB from the row index and checked that the value was UTF-8, only to find the other value missing and write nothing.
That was 90% of the profile. The row's fetch waits for the stream to reach its snapshot, so once updates came faster than they were read, each fetch took longer than the last.

**Fix.** A row that already waits for its fetch, with its readers held, is left to that fetch whatever was kept. Its updates no longer read the kept values.

| The test, with the builds run alternately | Before | After |
| --- | --- | --- |
| On one core of a busy machine | 8.8, 10.1, 9.6 s | 5.3, 4.7, 4.4 s |
| The same, beside two busy loops on that core | stopped at 100 s twice, then 63 s | 6.2, 8.0, 8.4 s |

**Cost.** One more look-up in memory for an update that leaves a value out.

**Test.** The same test, unchanged. Without the fix it is slow only when short of processor time, as under `taskset` beside two busy loops.
