# A write checkpoint that was chosen above the clock went back

**Found by** a model, in a test of restores. The manual admitted it.

**How it showed.** A client chose 2⁶², every disk was lost, and its next checkpoint carried the clock's microseconds.

**Cause.** The source's record had a ceiling only for the numbers that the cluster assigns.

| Option | Verdict |
| --- | --- |
| Refuse such numbers | The protocol allows them, and 0.4.0 took them. |
| Raise the one ceiling | One client that chose 2⁶³ − 1 would use up everyone's numbers. |
| A ceiling for each client | One user can make up client ids until the record is full. |
| **A ceiling for each user who needs one** | Chosen. A user can lift only her own clients. |

**Fix.** Such a request waits until the record has a ceiling above it, and the stream goes on meanwhile. A client whose record may be lost is given its user's ceiling.

**Cost.** One write to the source for each 2³² that such a number rises. Other requests make none.

**What is left.** The record is written whole, so it keeps 256 users. And a record that says *assigned* is not renewed after a restore, since nearly every returning tablet
would then wait for the source. `known_issue_a_number_of_which_a_loss_leaves_no_sign_goes_back` now shows that.

**Tests.** `a_number_above_the_clock_outlasts_every_disk_and_lifts_no_other_user` and `a_number_above_the_clock_outlasts_a_restore`.
