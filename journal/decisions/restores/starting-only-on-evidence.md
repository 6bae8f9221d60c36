# Starting only on evidence

Models that tested restores and recoveries found nine ways to lose a published checkpoint or to follow the wrong cluster. In each, some part took silence for
proof: a voter that was down, an archive that was slow or listed nothing, a leader that merely had the same history. `recovery/src/evidence.rs` now has the rules.

## Which disks count

A restored disk and one that only lagged have the same bytes, so something outside the disks must remember.

| Option | Verdict |
| --- | --- |
| Always wait for every voter | A power cut from which two of three return would be an outage. |
| Record only the last committed entry | A laggard is below it too, so the same power cut would wait whenever a voter had lagged. |
| Record each acknowledgement before it counts | Exact, but every commit would wait for the source, and none could be made while that is away. |
| **Record what each member has acknowledged, every 2 s** | Chosen. A voter below its own mark, or with no log, has lost data. |

A start goes on without a voter only if those that are left out or have lost data are no majority. Otherwise it needs them all, with no time limit, or
`voters recover`. The price: with one voter of three down, emptying a second now stops the cluster even if the third has everything. The third cannot know that.

What is left is a backup younger than the last mark, restored while the only other holder is down:
`known_issue_a_backup_younger_than_the_marks_loses_what_only_the_absent_voter_holds`.

## A learner that holds more

| Option | Verdict |
| --- | --- |
| Ask for `voters recover` | Every restore from the archive beside a learner would need an operator, since the archive is a second behind. |
| Pass it over if there is an archive | The archive may be hours behind. |
| **Let it make the start, and hand over by joint consensus** | Chosen. A former voter already did that. |

Two guesses were wrong. The learner was first dropped at the end of the change, because its membership entry is not an inherited one. Then it led for
ever, since openraft lets a leader that has become a learner go on. It now hands over.

## When the archive may be skipped

| Option | Verdict |
| --- | --- |
| Never | Each restart of a single node would depend on the store. |
| If the disk has reached the periodic mark | The archive is written every second, so it can be ahead of the mark. |
| **The same, with the mark raised before each upload** | Chosen. It costs one write to the source a second, while there are commits. |

An upload waits 1 s at most for that write, so that the last checkpoints before an outage of the source still reach the archive. The 2 s look stays to cover that.

## A voter in the middle of a copy

If a voter with whole data is only down, the start now waits for it. If every other disk is lost, no whole state exists: the copy's parts are some entries
apart, and no log has those. Waiting would save nothing, and would block a restore from the archive, during which a voter looks the same. Sending the entries with
the copy closes one round trip of a window that lasts for the whole import. The moment after the import [was later closed](../../bugs/restores/bug-a-voter-could-not-lead-with-a-fresh-copy.md).

## Tests that changed

Seven started a cluster from an emptied voter and one other. They now give the command first, or expect the wait, and check the same afterwards.
`one_voter_makes_the_images_…` assumed that a follower's log reaches back to the archive's end. It held 22 entries, and the archive was up to 26 behind, so it
passes by the phase of the uploads. Handing over just after one hid that, and was undone. The fault was the system's: a new leader that fell short left the archive behind for a whole upload. Beside an archive,
voters now keep their last 3 s of log, and the test hands over at five phases.
