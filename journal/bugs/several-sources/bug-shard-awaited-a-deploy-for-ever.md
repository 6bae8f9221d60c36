# A shard that once awaited a deploy was dropped by a rollback, and kept empty disks from starting

**Found by** a tester of the fixes that followed 0.5.0.

**A rollback.** A shard that did not fit the active config was marked as awaiting a deploy, and the mark was never cleared. So a rollback to any earlier config left its rows out, and was never refused. Now the mark goes when a config that was made for the shard becomes active. The standbys from before go with it, since their buckets lack its rows. The model in `operating/layouts` had the same mistake, and was corrected.

**Empty disks.** The node's file was compiled for all present sources, which it did not fit, and was never offered to the leader. Now it is offered if it fits the first few sources. The source's record has a hash of the config's sources. Sources are added at the end, so the leader now finds the first few that have that hash. If the record shows no such config, the file stays pending, and `status` has its error.

The first version stopped such a file only if a source awaited a deploy. A config for one connection ignores tags and so leaves none waiting, and a tester got a new cluster to serve a file with a misspelt tag from its first source. Now the record must have both the text and those sources (`a_new_cluster_serves_no_config…`).

**Tests.** `layouts::a_shard_that_once_awaited_a_deploy…` and `an_empty_disk_starts_while_a_second_shard_awaits_a_deploy`.
