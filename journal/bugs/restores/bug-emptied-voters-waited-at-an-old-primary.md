# Emptied voters waited at an old primary

- **Found by** a model, in a test of [an earlier fix](bug-lost-disks-followed-the-old-primary.md).
- **Showed:** The voters had changed since a failover. The old primary, which was first in `uri`, ran again. Emptied voters waited for ever for the voters that its record named.
- **Cause:** The other hosts were asked only as the record was claimed, and these voters never got that far.
- **Fix:** Reading a record from an earlier run of its server also asks them, in the background and at most every 2 s. Asking within the read would delay each by 5 s beside a host that drops packets.
- **Test:** `emptied_voters_pass_over_an_old_primary_that_names_a_former_voter`.

An old primary that has never stopped is not looked past in this way, since every healthy leader would then keep calling its standbys. Stopping it ends the wait.
