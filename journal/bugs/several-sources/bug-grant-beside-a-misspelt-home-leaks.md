# A new member gets a row that was never hers, if her tenant's home has just been misspelt or deleted

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** No grant is freed while a move has rows left to hide. Test: `a_new_member_gets_no_revoked_row_of_a_tenant_that_has_just_lost_its_home`.

**Promise.** docs/guarantees.md > With several sources: "Neither a row nor a new grant overtakes an earlier revocation in another source" (K2). It is a gap in 8eedbe9d.

**Steps.** The config has `tenants`. Tenant 1 is on `s1`, with 2 tasks and 200,000 rows of another table.
1. `s1`'s stream is 6 s late. A task is made private there.
2. The directory sets the tenant's home to `s9` (`misspelt`), or deletes its row of `homes` (`deleted`).
3. The directory's next commit adds Ann.

**Seen.** Ann completes a checkpoint with the private task. With `misspelt` she is then held, so she keeps it until an operator mends the home. Both variants failed with 200,000 rows. With 50,000, 2 of 4 runs failed.

**Cause (read).** writer/grants.rs `home_for_grant` gives `Some(None)` for `Home::Unclear` and `Home::Nowhere`, so the grant waits for no shard. It relies on the move having hidden the tenant's buckets.
But `hide_moves` does that 4,096 rows at a time, and checkpoints are published meanwhile. Only `revoked_as_of` heeds `are_exposed`, and an empty `awaited` never asks it.
A fix: while the tenant has a move with `unhidden`, wait for the shards (or for the hiding).

**Controls.** These pass: the home stays (`control-home-stays`), the tenant has 12 rows (`control-small-tenant`), and the grant comes 2 s later (`control-later`).

**0.5.0** leaks too, since it has no wait for grants at all.
