# Six new projects a second and a shard that is 0.5 s late starved a tablet, and `status` said Healthy

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** The directory inserted six projects a second into Bob's organisations, and a shard was 0.5 s late. Bob got no checkpoint while that lasted, and `status` had no problem. 0.5.0 served him, since it had no wait for grants, and leaked.

**Cause.** Each wait ended within a second, and the next had begun. The leader times each wait, and does not know which tablets read which lookups.

**Fix.** Each node counts the sessions that have been unable to take a checkpoint for 12 s, whatever they wait for. `status` shows that as a problem if the leader names no hold.

**Open.** The tablet still waits until its grants pause for a round trip through the slowest shard. [Who waits for a source](../../decisions/several-sources/who-waits-for-a-source.md) says why no checkpoint is right for it in general, and what was considered for the easier cases.

**Tests.** `status_counts_a_tablet_that_one_short_wait_after_another_starves`, `known_issue_a_user_waits_while_grants_overlap`.
