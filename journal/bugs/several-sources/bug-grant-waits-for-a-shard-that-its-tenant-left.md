# After a dead shard's tenant has moved, its new member still waits for the dead shard (regression)

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** docs/several-sources.md: "With `tenants`, they wait only for the tenant's home", and of a move, "The old shard may be down". B2.

**Steps.** 1. `s1` dies. Ann, a member of tenant 2 on `s2`, is added to tenant 1 on `s1`.
2. The operator restores tenant 1 on `s2`, and changes its home. The move ends, and Bob gets the rows.
3. Ann is removed from tenant 2.

**Seen** (2 of 2). Ann gets no checkpoint, although all her tenants are on the healthy shard. She keeps tenant 2's revoked row. `status` says that she waits for `s1`.
Only `s1`'s return or `sources remove s1 --yes` ends it, and the second takes the rows of any tenant that is still there.

**Cause (read).** writer/grants.rs: a set is keyed by the sources that were awaited when the op was written. Nothing ties it to the tenant, so the end of the move does not free it.

**Control.** If she joins after the move, she is served. **0.5.0** passes both.
