# One failed read left a standby region waiting for the old voters

In the standby drill, a segment in the middle of the archive's log could not be read. The new voters then waited for the old ones, even once it could, and `status`
did not mention the archive. A second `voters recover` gave a cluster of one voter.

An empty coordinator goes on with the voters that it has found. After half a restore it was no longer empty, and its log named the archive's voters.

Now a restore that `voters recover` began on an empty node does not return until it is done. It goes on from where it failed, under the newest head that continues
the first, and `status` says what it waits for. Other restores still give way between attempts, since a voter with a whole disk may turn up.

Emptying the node after each failure was passed over: it throws away the image, and needs the command again.

A coordinator that restarts halfway still has the old voters in its log, so the drill says to empty the nodes then. A cure would keep the operator's word on disk.

The test is `new_voters_outlast_a_failure_in_the_middle_of_the_archives_log`.
