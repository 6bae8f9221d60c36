# Who waits for a source

## The problem

Testers of 0.5.0 found waits that were too narrow and waits that were too wide. A new member did not wait for a lagging shard, and so got a row that was never hers. One tenant, or one source that had crashed,
stopped every tablet. Each wait below now covers the readers that could be served wrongly, and `status` names it after ten seconds.

## A new grant

| Option | Against |
| --- | --- |
| Have the directory's commit wait for the shards | The shards' commits wait for the directory. Two commits whose order is not known would wait for each other, and one shard's outage would stop all revocations. |
| Write the grant's op later than the rest of its commit | A tablet would see a part of the directory's commit |
| Hold the lookup's definition | Every user would wait for each sign-up |
| **Touch the lookup's bucket until the other sources have passed a later marker** | A user who gains access waits while a shard is down |

A user whose lookups have gained nothing since a shard's place has only rows that were due at that place. So revocations, and new denials, need no wait.

The sets are kept by the sources that they wait for, and there are two of each at most. The older has asked for markers, and takes no more ops. The row index has their numbers, so a new leader keeps them open.
They do not shut the publish gate, or steady sign-ups would starve `verify`, which needs a whole checkpoint.

With `tenants`, waiting for every shard would let one shard's outage stop all sign-ups. The compiler finds the lookup's column that is compared with the tenant's column, and the grant then waits only for that
tenant's home. A tenant with no home needs no wait, since the move that gives it one waits for that shard.

**Not solved.** A lookup that gains a row during every round trip through the shards is never free, and its readers wait until it has a pause. That takes some tens of new rows a second under one key, by estimate.

## A moving tenant

Its rows are frozen, so they may be ones that the new home has revoked. Whatever could overtake such a revocation used to wait for a moment with no move.

| Option | Against |
| --- | --- |
| Wait only for the moves that were open before | One stuck move still stops everyone |
| Leave stuck moves out | Their frozen grants would give out later rows |
| Touch the tenant's buckets only when somebody waits | A second state, and the application's deletes on the old home touch them all anyway |
| **Touch them all as the move begins** | Each record is read once more |

## Many moves

| Past 64 sets | Against |
| --- | --- |
| All new moves share one | It never closes while moves overlap, and one stuck move holds all the others |
| List only the sets that change | Nodes of 0.5.0 close a set that is not listed |
| **Moves with the same destination share one, until the first is copied** | A set is chosen before the new home is known, so sets are merged as their entry is closed |

With 40,000 new tenants, one commit each, another tenant's write took over 60 s before, and takes 0.9 s in a debug build.

## A source in doubt

A shut gate is right for the few milliseconds that a review takes, since a hold costs an event and wakes every session. So the gate shuts first, and a hold on the source's definitions replaces it after a second.
