# The archive took a mount point, or a gateway, for its store

A model found the first two while it tested the archive's upkeep.

**A share that went for 7 s left a gap.** The library makes missing folders, so segments landed under the mount point, and the next went to the share again. Until the audit a minute later, nothing could be
restored. Before each segment, a folder now has to show the last one. If it does not, the leader reads the head again and goes on from that. I first looked only for its name, and the test failed: both folders had a segment of that number.

Waiting for the share would write nothing under the mount point, but a folder that was really emptied would then never be mended. So the leader wrote a whole archive there, as at a first start.
That [was wrong](../erasure/bug-erase-passed-over-parts-of-the-archive.md). The test is `a_share_that_is_unmounted_for_a_while_gets_no_gap`.

**A gateway's 404 passed for a missing object,** which is damage, and ended a restore for good. Only a 404 with the store's own code, `NoSuchKey` or `BlobNotFound`, counts now. A listing would tell as well, at
the cost of a request and a race. The test is `only_the_store_itself_can_say_that_an_object_is_missing`.

**A reset met its own last segment.** The fault test `every_disk_is_lost_or_restored_while_the_archive_lags` showed this on a busy machine. An order to reset drops the upload that is under way, which may still
arrive. The reset took that for another cluster's writing. It now starts again if the head has its own lineage and term.
