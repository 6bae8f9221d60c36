# A revocation waited for a hung voter

**Found by** a model, in the test of access.

**How it showed.** With one follower paused, the user's stream ended after over 4 s, against a promise of 2 s.

**Cause.** Before each order the leader asked every node for its release, and waited 3 s and more for the silent one.

**Options.** With no check, an old voter would be starved of the log with no warning. Going only by memory would refuse an order just after an upgrade.

**Fix.** The usual survey, which waits 0.4 s, comes first. The slow one follows only if some node has been seen on the old release. An old replica that it misses is
[named, and fed no more](bug-reports-overlooked-silent-replicas.md).

**Test.** `a_revocation_is_logged_without_waiting_for_a_hung_voter`.
