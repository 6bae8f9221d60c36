# A leader that was short of disk kept the lead

**Found by** a tester of 0.5.0.

**How it showed.** The leader had 25 MB free, and the other voters 860 MB. After a lost slot, the copy failed again and again for want of a scratch file, and nothing was published.

**Cause.** The log still fitted, so the node lived. None of the trials by which a leader compares itself with the other voters was of its disk.

**Fix.** A scratch file's failure is a kind of stop of its own, and is counted. The leader then asks the voters how much room they have, and hands over to one that has over twice its own.
A node that cannot write a scratch file at all has none.

**Cost.** A change of leader. A voter of an older release does not answer the question, and so is not chosen.

**Tests.** `a_leader_whose_scratch_file_fails_looks_for_a_voter_with_far_more_room` checks the decision. Only the tester's case, which mounts small disks, checks it from end to end.
