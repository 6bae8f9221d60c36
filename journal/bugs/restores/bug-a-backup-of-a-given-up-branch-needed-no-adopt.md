# A backup of a branch that was given up needed no `adopt`

- **Found by** [the joined simulation](../../decisions/tests/one-simulation-of-the-cluster-and-ingest.md), in one of its first 300 seeds with disasters, before the rule that it broke was released.
- **Showed:** Both sides were restored, and went on. The source alone was then restored again, to a backup from before the first restore. Published commits were taken back with no `adopt`.
- **Cause:** The wait for `adopt` was skipped if the source's record had a higher epoch than the log. That was meant for old disks beside a server which a later leader has accepted. But epochs
  only count along one branch, and the branch that was given up had counted further.
- **Fix:** The wait is skipped only at a cold start, since no other log can be old, and only if the record's leader read this very timeline.
- **Test:** `a_backup_from_a_branch_that_was_given_up_waits_for_adopt`.
- **Cost:** Disks from before an `adopt` need it again, if the source has also failed over while they were down.

| Option | Outcome |
| --- | --- |
| Never skip the wait | Each restore of old disks after an `adopt` would need another, which protects no row: tablets have lost those already |
| Compare the servers' start times | A promoted standby has usually run for longer than its primary |
| **Only at a cold start, on the record's own timeline** | |

My first scripted run passed without the fix. Its log had a higher epoch than I thought, because a leader that waits for a `deploy` beside a server with no slot counts one for each attempt to connect.

**A second form.** A cold start beside an image of the given-up branch, on its own timeline, was at first thought to have the same bytes as old disks beside a server that was adopted.
The simulation met it again in one of its first 100 seeds with several sources. The two do differ: a later leader's ceiling of op ids is never below the log's, and the
given-up branch's is, since the restore of both sides skipped 16 eras. So the wait is skipped only if the record's ceiling is no lower. If a wrong clock breaks that order,
the cost is one needless `adopt`. The same test now has this form.
