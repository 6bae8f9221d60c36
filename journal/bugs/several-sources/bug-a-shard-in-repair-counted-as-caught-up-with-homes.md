# A shard that was being copied counted as caught up with `homes`

The simulation found it (`--disasters --tenants`, seed 4202744 at 8c1bdb2d): a checkpoint showed a tenant's move, and its rows from before that move. No release has it.

A repair of `homes` cannot see that a tenant has left a shard and come back, so [each shard is held](bug-tenants-were-served-by-homes-that-were-in-doubt.md) until it has passed a marker that was sent after the repair.
A shard that has lost its slot too passes markers on its new slot while its tables are still being copied. That ended the hold. The shard was then only [kept open](../../decisions/several-sources/one-shards-trouble.md), so the buckets that its copy had not yet written were
served as they were before the outage, beside the directory of the present.

The cause was the wrong one of two clocks. A source's `complete_as_of` stands still while it is kept open, and its markers' does not. Moves, write checkpoints and the order of revocations go by the first, and this hold now does too.
The cost is that after a repair of `homes`, a shard with a held table keeps the tenants' tablets waiting, as a shard that is down already did.

**Wrong guesses.** The seed has a cold start, restores and an `adopt`, but none is needed. Two scripts that restarted the node and dropped every slot at once did not fail. One that repairs the directory first, on a running node, does.

Test: `a_shard_that_is_being_copied_has_not_caught_up_with_a_repair_of_homes`.
