# Raising the revision shut out a cluster of 0.4.1

**Seen.** All nine upgrades of real clusters of 0.4.1 timed out: the first upgraded node said that its peers were too old to share a cluster with.

**Cause.** A node took only peers of its own revision and the one before. The revision had been raised to 4, and 0.4.1 has 2. I had raised it without running those tests.

**Options.** Keeping revision 3 would let a node of 0.5.0 lead after a new one, and read state that it does not understand. Taking two revisions back for good would promise upgrades that nothing tests.

**Fix.** `oldest_peer` names the oldest release that each one takes. The tests are the nine that failed.
