# A node whose reads hung stayed ready

**Found by** a model, in a review of the fix for hung disks.

**How it showed.** With reads blocked and syncs working, a node passed its readiness probe, so a balancer would go on sending it tablets that it could not serve.

**Cause.** The watch on the disk only synced a file.

**Options.** Timing each of the store's reads would also catch one bad file, but puts shared state on the path of every download. A probe costs one read a second.

**Fix.** The watch also drops the identity file from the page cache and reads it. Like the store's reads, that waits while the whole disk fails, so such an outage counts too. A hang of one file alone is not seen.

**Test.** `a_node_is_not_ready_while_only_its_disks_reads_hang`.
