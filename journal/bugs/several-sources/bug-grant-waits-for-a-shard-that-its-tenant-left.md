# After a dead shard's tenant had moved, its new member still waited for the dead shard

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** `s1` died, and Ann joined one of its tenants. The operator restored that tenant on `s2` and changed its home. The old members got the rows, but Ann got no checkpoint until `s1` was back or removed.

**Cause.** A waiting grant was only an op in a set, and the set was keyed by the sources that were awaited when the op was written. Nothing remembered why it waited.

**Fix.** The row index lists each waiting grant with its lookup and its tenants. A set that is still open after a second is sorted again by the present `homes`. A grant that has been revoked meanwhile leaves too, so removing Ann from the
tenant also ends her wait. [Who waits for a source](../../decisions/several-sources/who-waits-for-a-source.md) has the design.

**Cost.** Two small writes to the row index for each grant. Past 2 MB of waiting grants, about 15,000, further ones are not listed, and wait for the sources that they had at first.

**Test.** `a_new_member_of_a_dead_shards_tenant_waits_only_until_it_moves_or_she_leaves_it`.
