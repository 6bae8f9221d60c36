# A hung archive let a lesser log start the cluster

In seed 400110069 of `--disasters`, two disks of five were rolled back, and one sound voter alone had the last entries. It began the cold start at 14.2 s, and
waited for an archive that hung. At 17.6 s a voter with less began one too. When the archive answered, that one reached the record first, and the entries were lost.

Voters wait without limit for a better one that reports itself a candidate, and otherwise for 3 s. A node became a candidate when it deferred to another, or once
an attempt had failed. One that had no reason to defer was no candidate during its first attempt, however long that took.

The first guess was that the better voter had lost power, and that the survey had aged during the wait. It was up throughout.

| Option | Verdict |
| --- | --- |
| Give up on the archive within 3 s, and try again | A slow archive would never be read. |
| Survey again after the archive answers | The better voter would still be no candidate. |
| **Report as a candidate before each attempt** | Chosen. The others already wait in this way when the archive refuses calls. |

Test: `the_best_log_is_awaited_for_as_long_as_its_voter_waits_for_a_hung_archive`.
