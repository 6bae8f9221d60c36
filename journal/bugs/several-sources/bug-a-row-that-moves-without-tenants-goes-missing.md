# Without `tenants`, a row that moves between shards can be missing or stale for a moment

**Found by** the review of 0.5.0's known issues.

**How it shows.** The app inserts a row in `s2`, and then deletes it in `s1`. If `s2` lags, a tablet completes a checkpoint with neither. If `s1` lags, its last update can hide a later one in `s2`.

**Cause.** Nothing orders two shards, and nothing says that the two rows are one.

| Option | Against |
| --- | --- |
| Refuse sharded tables unless the config has `tenants`, or states that rows never move | It refuses the manual's first example and every config like it at their next deploy, and the statement would be as unchecked as today's silence |
| Have each delete wait for the other shards, as a grant does | One shard's outage would stop every bucket that has a delete, and steady deletes would starve their readers. It does not mend the stale row. |
| Look each row up in the other shards' records | A read for each shard on every change, and the missing row is found too late |

**Open.** `tenants` is the way to say which rows move, and the guarantees say so.

**Test.** `known_issue_a_row_that_moves_without_tenants_goes_missing`.
