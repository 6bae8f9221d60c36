# One damaged bit in a scratch file removed live rows, or put a wrong value in a snapshot

**Found by** a tester of 0.5.0, as two bugs.

**How it showed.** One bit flipped in the file of the keys that a copy had seen, and the leader removed 986,472 rows that the source still had. One bit flipped in a snapshot's sorter, and a
row said `90 mg` for `10 mg` in a reply of 200. `status` had no problem either time.

**Cause.** Six parts wrote files with no names, each in its own way. Four had a checksum of their own, of three kinds. These two had none.

**Fix.** `NamelessFile` is the only such file, and has no unchecked read. A write returns an `Extent`, which keeps the CRC in memory, and bytes are read back only by that. A checksum in the file
would miss a lost write where an older block was. The four other checks are deleted. A copy that meets damage starts again, and a snapshot's request fails.

**A wrong turn.** We first put a copy's files among those that `erase` closes itself. A tester of the fix found that a deploy or `verify` which began during `erase` then failed. `erase` already waits for
the copies that are older than it, or restarts them, so their files are their own again. The test is `a_copys_file_outlasts_an_erasures_rewrite_of_the_index`.

**Not done.** The two external sorts are still two. One sorts fixed keys and reads ranges of them in parallel, and the other sorts records of any length once. They share only the file.

**Cost.** A CRC over each byte that is written and read, which was not timed.

**Tests.** `a_damaged_run_gives_an_error_and_not_other_keys` and `a_damaged_run_gives_an_error_and_not_another_value`. The tester's cases failed before and pass now.
