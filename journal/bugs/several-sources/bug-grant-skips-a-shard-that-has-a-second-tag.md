# With `tenants`, a new grant overtakes a ban in a shard that has a second tag

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** The compiler keeps the sources of the tables that are by tenant apart from the others. A grant waits for all of the others, and for its tenant's home. Test: `a_new_grant_waits_for_a_shard_that_can_deny_it_under_a_second_tag`.

**Promise.** docs/guarantees.md > With several sources: "Neither a row nor a new grant overtakes an earlier revocation in another source". It is a gap in 8eedbe9d.

**Steps.** `s1` has `tag: [main, default]`, as the original database might. The query is `… org IN (my orgs in the directory) AND org NOT IN (SELECT org FROM "main.public".bans WHERE who = auth.user_id())`. Tenant 1's home is `s2`.
`s1`'s stream is 6 s late. Ann is banned in `s1`, and a second later the directory adds her to tenant 1.

**Seen.** Her checkpoints are `{}`, `{'1': 'SECRET'}`, `{}`. `validate` has no warning. There is no race.

**Cause (read).** writer/grants.rs `note_grant` awaits `order.awaited.difference(&tenants.shards)` and the home. That drops every source that is a shard, even one that is awaited for a table of another tag.
A fix: `GrantOrder` keeps the sources of the tables that are not by tenant apart, and those are always awaited.

**Controls.** It passes if `s1` has only the tag `main` (`control-one-tag`), and without `tenants` (`control-no-tenants`).

**0.5.0** has no wait for grants at all.
