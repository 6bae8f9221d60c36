# A lost record passed for a founding that was cut short

**Found by** the simulation: seeds 4202916 and 4202981 (`--disasters`) on 8c1bdb2d.

**How it showed.** The record was lost or rolled back, and the source was later restored to a backup from soon after that. Every disk was lost, and the
archive was out of reach. The nodes founded a new cluster, so the archive would never have been restored.

**Cause.** Blank disks passed over any error of the archive if the record had only an owner, as after a founding that was cut short. A record that
was lost gets its owner back first, so it can look the same.

**Fix.** The archive must have answered. Waiting at an empty one too would stop a first start that was interrupted, with nothing to restore.

**Cost.** A first start that was interrupted waits for an archive that is away, and `status` says so.

**What is left.** If such a record meets empty disks and an archive that seems empty, as under a missing mount, or is damaged, a new cluster is still founded.

**Test.** `a_record_that_has_only_an_owner_founds_nothing_while_the_archive_is_away` failed before, with the seeds' message. Both seeds pass now.
