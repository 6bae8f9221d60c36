# Restored or empty disks forgot that a shard had been added

**Found by** a tester of 0.5.0.

**How it showed.** A machine's image was restored, with the disk and `service.yaml` from before shard `s2`. The node served, and tablets lost the rows of `s2`. Nothing named it.

**Cause.** Only the log knew the sources.

**Fix.** The reservations have a *roster* of the sources that were added and removed. A source is put in the log, then in the record, and is only then read. The other order
would let a new leader with an old `service.yaml` take it for lost. It is put there only once its server has been accepted, so a misspelt entry leaves no trace.
A start that lacks a source of the roster serves nobody, until that is listed or removed. `teardown` empties the roster.

**Cost.** A new source is first read only while the first source is up. Empty disks no longer let a source be renamed or left out without `sources remove`.

**Test.** `a_start_that_has_lost_an_added_shard_waits_until_it_is_listed_or_removed`.
