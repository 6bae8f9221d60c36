# A node whose disk hung counted as working

**Found by** a model, in the test of hangs.

**How it showed.** A read replica stayed ready and Healthy, and a revoked user kept her rows there. A lone voter stayed ready too. Beside a hung voter, one restart of another
stopped the cluster for good.

**Cause.** A hang was known only by entries that were not applied. A replica applies from memory, and a lone voter commits nothing. A hung voter still voted and answered
heartbeats, so its leader seemed to have a majority, and nobody made a cold start.

**Options.** Timing the log's writes misses an idle node. Exiting is simplest, but turns a stall of all disks into a stop that needs a supervisor. A new field in the reports
would have to be heeded by elections, quorums and recovery, also in older releases.

**Fix.** Each node syncs the date of its lock file once a second. Once a sync has taken 10 s, the node is not ready. At 20 s its connections to peers fail, so it is
simply cut off, until the sync returns. The cost is one small sync a second. A disk on which only reads hang is not noticed.

**Test.** `a_read_replica_or_a_lone_voter_is_not_ready_while_its_disk_hangs` and `two_sound_voters_get_over_a_restart_beside_one_whose_disk_hangs`.
