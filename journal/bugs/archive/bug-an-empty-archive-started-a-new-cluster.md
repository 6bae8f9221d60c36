# An archive that was not mounted yet cost the fleet every bucket

Empty voters wait for an archive that is away. But a folder that is not mounted, or a mistyped prefix, lists as empty. The voters then founded a cluster, which
replaced the record in Postgres. The real archive was "another cluster's" from then on, so mending the mistake did not help: each tablet downloaded all of its 420 rows.

Now, if the record names a cluster and the archive is empty, empty voters wait. `status` names the ways out: mend the URL, remove the setting, or run `teardown`.

| Passed over | Why |
| --- | --- |
| Take a missing folder for one that is away | A mount point exists, and a prefix has no folder. |
| Note in the record that there is an archive | It is exact, but release 0.3 rewrites the record, and a restore of Postgres can take the note back. |

The cost is one command where nothing was ever archived: disks that are lost before the first upload, a founder that dies between writing the record and its first
entry, and staging on a clone with a new prefix.

The test is `an_empty_archive_starts_no_new_cluster_until_the_old_is_torn_down`.
