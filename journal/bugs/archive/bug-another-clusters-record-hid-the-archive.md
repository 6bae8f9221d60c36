# Another cluster's record made old disks ignore their own archive

Seed 400107800 of `--disasters` lost the record and every disk, so the voters founded a second cluster. Then the first cluster's disks were restored, while
the record named the second. Every voter was present, so the first cluster started again, as it should. But it started from its disks, although its archive
was well and held three more entries. Any of those could have been a deploy.

Two rules made an exception for a record of another cluster: `choose` kept the disk, and `consult` gave the archive only 2 s. Neither stopped the start. They
only made it begin with less.

| Option | Verdict |
| --- | --- |
| Excuse it in the judge | The manual says that old disks catch up from the archive, and that later deploys stay. |
| Refuse the start | Without an archive it is allowed, and an archive should not make a restore harder. |
| **Treat that record like a missing one** | Chosen. It knows nothing of this cluster's deploys. |

The archive must still have the disk's history, and be ours by its address or incarnation. Empty disks still restore only the record's cluster. The price is that
such a start now waits for an archive that is away.

Tests, which both failed with "lacks the archive's entry": `old_disks_catch_up_from_their_archive_although_the_record_names_another_cluster` and
`old_disks_wait_for_their_archive_if_the_record_names_another_cluster`.
