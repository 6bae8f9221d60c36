# A record that had only an owner, beside an unmounted archive, let empty disks found a new cluster

**Found by** the simulation, before 0.5.0, and listed then as a known issue.

**Cause.** Such a record was taken for that of a founding which was cut short. A leader that has lost its record also writes the owner first.

**Fix.** The two differ: a founding's owner has no marks, and its incarnation is its history. Any other waits for the archive.

**Cost.** A cluster that had a leader, never read its source, and lost its disks beside an empty archive asks for `teardown`.

**Test.** `a_record_that_has_only_an_owner_founds_nothing_beside_an_unmounted_archive`.
