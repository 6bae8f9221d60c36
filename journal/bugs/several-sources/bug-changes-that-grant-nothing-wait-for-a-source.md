# Changes that give nobody access count as new grants: `unordered` no longer keeps rows flowing, and a shortened grant does not end (regressions)

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Steps.** Each failed 2 of 2 runs. **0.5.0 passes both.**

## `unordered`

**Promise.** docs/several-sources.md: "To have rows and grants flow while a source is down, give up both orders: `unordered: [directory]`".

The query is `… org IN (my orgs) AND author NOT IN (SELECT author FROM "directory.public".blocks WHERE who = auth.user_id())`, with `unordered: [directory]`. The directory stops, and a shard inserts a row with a new author.

**Seen.** Ann gets no checkpoint while the directory is down. `status` says that she has "been given new access", and waits for `directory`.

**Cause (read).** The denial needs a lookup that lists the shard's authors. It has the tag `default`, so `grant_orders` (review/sources/grants.rs) takes it for a granting table. It awaits the directory, which `unordered` has
removed from the `dependencies` that would have been subtracted. The user wrote no granting table with that tag.

**Control.** Without the `NOT IN`, the row flows.

## `shortened`

**Promise.** The same page: only users who "gain access" wait for a shard that is down. The journal: "revocations, and new denials, need no wait". Timed grants end on time (R4).

The grant has `till > now()`. `s2`, which has none of Ann's rows, is down. Her `till` goes from the year 2100 to `now() + 2 s`.

**Seen.** She still has the row 14 s later, and is held as one with new access.

**Cause (read).** `note_grant` counts any op with `change.new.is_some()`, without comparing it with the row that it replaces. An extended ban (`had_one`) should do the same, but was not run.

**Control.** Deleting her grant takes the row off at once.
