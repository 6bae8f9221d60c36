# Five seeds in seventeen thousand

**Found by** a model, in 17,000 new seeds of the simulation on 1faf5209. Half were `--disasters`, and those had all five failures. Each passes on that commit with the first two fixes
below, but a seed takes another course once the code differs, so each cause also has a test of its own.

## The marks vouched for a log that the archive had passed

In 710012475 and 710028625 the leader was cut off from the source, so the archive got entries that the record never heard of. Most disks then lost data while the archive was away, and a deposed leader's log had reached the mark.

| Option | Verdict |
| --- | --- |
| Upload nothing past the mark | The judge would be content, and the entries just as lost. So would a deploy during an outage of the source. |
| Never start without the archive | Every restart of a single node would depend on the store. |
| **Skip it only if a majority of the disks are current too** | Chosen. Nor may the start be forced, or any node that answers have applied more. |

Test: `a_majority_that_has_lost_data_waits_for_the_archive_whatever_the_marks_say`.

In 710010504 every disk and the record went back together, with no restart of the source. Backups of most disks from after the last mark leave no sign either.
For those, the second option [was taken after all](../archive/bug-a-young-backup-passed-over-the-archive.md).

## One failed import cost a restore 15 s

In 710025536 a sole voter's import failed once, for lack of room. A local failure got the pause of a damaged archive. It now gets 1 s, which doubles up to the same 15.
Test: `a_restore_on_demand_whose_import_fails_is_tried_again`.

## A sole voter and its learner waited for each other

In 710038542 the voter's log was damaged, so it left the start to its learner. But a learner stood in only for a voter that could lead. It now also does for a sole voter that would start from its machine, and
both go by whether the learner has all that the machine has. Test: `a_learner_starts_if_it_holds_more_than_the_machine_of_a_sole_voter_whose_log_is_damaged`.

## Two more, which no real source can cause

Seeds 711001529 and 711001629 ran on the mended code. Both sides were restored, and a second fault then put back a record from before that restart. The simulated record lost its sign of the restart, so the voters skipped
the archive. A real one names the run in which it was written, and would have made them wait. The simulated one now does too.
