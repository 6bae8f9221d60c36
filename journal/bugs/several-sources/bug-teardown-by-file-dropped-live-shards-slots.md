# `teardown --config` could drop the slots of shards that were still in use

**Found by** a tester of 0.5.0, by reading. The last step of a move to another server is `teardown --config old-service.yaml`. With several
sources that file also lists the ones that stay. The command failed at the first that was being read, and between two leaders it dropped their slots.

**Cause.** The command took an idle slot for one that is no longer wanted.

**Fix.** If the file lists several sources, the command needs `--source` with those to tear down. Without it, the command drops nothing, and
prints the option that names them all. That breaks a script which uninstalls such a cluster after stopping it.

**Test.** `a_teardown_by_file_drops_only_the_slots_of_the_sources_that_it_names`.
