# Disks that are lost between a dump's load and `adopt` undo later deploys and revocations

**Found by** a model that tested the signs of a dump, on Postgres, MySQL and MongoDB. It is open. It brings back [an earlier bug](bug-a-loaded-dump-rolled-the-record-back.md), which release 0.5.0 does not have.

**How it showed.** After a dump with the record, a deploy hid a row and a user was revoked. The dump was loaded in place, and `status` asked for `adopt`. The disks were lost 15 s later, with no archive.
The node served the file's earlier config at once, also to the revoked user, and `status` had no problem. An archive, or `adopt` before the loss, prevents it.
Disks from a backup ask for `adopt`, and then do the same.

**Cause,** from reading the code. A record that has gone back is now a sign of a dump. So `Driver::vet` refuses the source, and `Driver::take_up`, which would write the record again, never runs.
Until `adopt`, only the disks have the deploy and the revocation.

**Fix to try.** A leader that refuses its own server because of a dump first commits that sign to its log. It then puts the config's version and the revocations back in the record, and does so again if the load replaces them.
It must leave the reservations alone, since they are the evidence. This has not been tried: it writes to a source that has been refused, and needs fault tests of its own.

**Test.** None yet. One was written like `a_record_that_a_dump_has_rolled_back_is_written_again_on_mysql`, with no revocation, and with the wipe before `adopt`. It showed the bug in most runs.
But in about one run in ten under load, the leader never reported the replaced record, and the test hung. The cause is unknown. The record may have been replaced before the leader's next write of it.
