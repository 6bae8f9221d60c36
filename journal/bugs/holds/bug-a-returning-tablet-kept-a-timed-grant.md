# A tablet that returned in a hold kept a timed grant

A model found it, in a test of [the change that made held tablets wait](../../decisions/holds/held-tablets-wait.md). Release 0.4.0 did not have it.

## How it showed

A tablet connected during a hold, after a deploy, a compaction or an earlier hold. It still had the rows of a pass 27 s after that had ended, when the test gave up.

## Cause

A grant is ended at the checkpoint that the tablet has. That takes the config, the lookups and the checksums of that checkpoint. The store knew only the latest run of
checkpoints with no hold, and forgot it at a deploy or a loss. And a checksum counted as lost as soon as compaction had stripped one row.

## Fix

| What is needed | Where it now comes from |
| --- | --- |
| The config, and what was held | The store keeps the last 64 changes of holds, and three earlier configs. A loss forgets none, since the bookmark already tells whether the tablet's checkpoint is ours. |
| The lookups | Compaction keeps them as they were before each hold that lasts, for up to four holds. `erase` does not. |
| The checksums | The markers of stripped rows have them. The count and digest of live rows are left out of that one checkpoint. |

| Other design | Why not |
| --- | --- |
| Go by the newest lookups | They cannot tell a grant that ran out from one that a commit replaced, so a tablet would show half of that commit. |
| Keep every bucket as it was before the hold, as 0.4.0 did | It keeps deleted rows for as long as the hold lasts, and does nothing for a tablet that was behind. |

The checker then caught a mistake of this fix. A stripped bucket was announced with its newest count, which can be below the rows that the tablet has. Later REMOVEs are now added to it.
The same run was the first in which the judge saw a returning tablet lose a grant, so it had to learn that this checkpoint is old.

## Two more, from a second test

A tablet that was cut off in a live update is at no one checkpoint, so it kept the grant too. It is now sent the rest, if those buckets are still granted and have not changed since.

And the write checkpoint went back, since it came from the oldest floor that the checkpoint could have had. A later floor is just as safe if the client asked for no number in between.
The test of both is `a_tablet_that_missed_some_or_all_of_an_update_loses_its_grant_and_keeps_its_write_checkpoint`.

## What is left

An app that has written applies no checkpoint until one carries its write's number. Sending that number without the write would take the edit off the screen, so its grant's end waits too.

The grant stays until the hold ends if the tablet's checkpoint cannot be read: it was lost, its buckets were folded or dropped, or the tablet had missed a change
to its lookups that was compacted before the hold. No checkpoint that it would accept can then be made, short of emptying it.

## Tests

`a_tablet_that_returns_in_a_hold_after_a_deploy_loses_its_timed_grant` was the known issue's test. Two beside it have a compaction and a second hold.
`the_end_of_a_held_grant_takes_no_write_checkpoint_back_and_releases_no_write_that_it_lacks` covers the number that comes with it.

## A tablet that has completed nothing

`every_kind_of_grant_is_exact_through_faults_and_holds` then failed once with `Saved`. A fresh tablet had been cut off in its first download as the hold began. When its grant ended, it was sent the rest of the checkpoint that it
had been announced, less that grant. Its request is the same as that of a tablet which shows those rows, so a node cannot treat them differently. The judge now allows both. It demands that such a checkpoint lacks a timed bucket which the tablet was announced.
