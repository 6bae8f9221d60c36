# A write checkpoint passed a guest's write

**Seen.** A tester of 0.5.0 gave Ann another tenant's rows through a table of guests, which `of_user` did not read. Her write checkpoint arrived before her edit of such a row.

**Cause.** The shards to wait for came from `of_user` alone, and nothing compared that query with those that give out rows.

**Fix.** The compiler looks for each step of a route of `of_user` on each grant's route, ending in the tenant's column. If one grant of sharded rows has no such match, every write checkpoint waits for every shard. `of_user` has no `UNION`, so a lookup of the tenant in the table of `homes` counts as no step, which lets `OR` join two tables.

**Cost.** A config that gives sharded rows by a claim, or by anything but the tenant's column, loses uploads while any shard is down. The leader knows only the user's id, and so cannot tell which tenants such a tablet has. Trusting `of_user` for shards that are down was rejected, since the unread write may be on that very shard.

**Test.** `a_write_checkpoint_waits_for_every_shard_unless_of_user_gives_all_that_a_user_syncs` and `of_user_is_trusted_only_if_it_gives_every_tenant_that_a_query_does`.
