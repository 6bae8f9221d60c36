# A timer passed over the best voter

**Found by** a model, while it wrote a test of very young backups.

**How it showed.** One voter lagged, and one was restored to a second earlier, which the record's marks did not show. The third had everything and answered, but could not reach the source. After 3 s the two
started without it, and published checkpoints were lost.

**Cause.** Only the marks counted as evidence of a loss. A longer log is none, since its tail may never have been committed.

**Fix.** What a voter has *applied* was committed. No start goes ahead from a log that lacks that, for as long as the voter answers that it is recovering. One that is still in Raft has 3 s to leave it, as before. Waiting for any longer log would let a deposed leader hold up a sound majority.

**What is left.** The same, with the third voter down. The two disks and the record then have the bytes of a power cut a second earlier, after which two of three must start.
[Only a write to the source for each commit](../../decisions/restores/starting-only-on-evidence.md#which-disks-count) could tell them apart.

**Tests.** `a_voter_that_has_applied_more_is_awaited_although_the_marks_show_no_loss`, and the fault tests `a_very_young_backup_…`.
