# `status`, `verify` and `devices revoke` overlooked a replica that did not answer

**Found by** a model, in the tests of access and of the status page.

**How it showed.** A replica that was cut off served a revoked user, while the command named no node, `verify` passed and `status` said Healthy. A replica
of release 0.3 that was restarting at the order served her for good. A killed node's devices were in contact "now" for 15 minutes.

**Cause.** A replica counted as a member only if it had just answered, so silence passed for absence.

**Options.** The voters' permanent list, which `erase` uses, misses nobody. But every replica that an autoscaler has removed would then be a problem, and fail
`verify`, until the next erasure. The leader's list of callers forgets within seconds.

**Fix.** Each replica tells the voters every second to expect it, and takes that back when it stops in good order. One that is expected is a member, and so
a problem if it is silent. That lapses 15 minutes after it can last have served. Every other name on the permanent list is still printed by both commands.
While a revocation is in force, no entry is unpacked for release 0.3, so such a node cannot pass a read barrier. The list of devices asks the living nodes which
of a page's devices are connected.

**Tests.** `a_replica_that_fails_is_missed_by_every_report_and_one_that_is_stopped_is_only_named` and `nothing_is_unpacked_for_release_0_3_while_a_revocation_is_in_force`.
