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

The sets do not shut the publish gate, or steady sign-ups would starve `verify`, which needs a whole checkpoint.

With `tenants`, waiting for every shard would let one shard's outage stop all sign-ups. The compiler finds the lookup's column that is compared with the tenant's column, and the grant then waits only for that
tenant's home. A tenant with no home needs no wait once its move has hidden its rows, since the move that gives it a home waits for that shard.

### What is remembered

**A wrong guess.** The first design remembered only sets of ops, by the sources that they awaited, and took every PUT for a grant. Testers found two leaks and three needless waits in it. Each came from a fact that changed after the op was written, or that the op alone did not show.

| Option | Against |
| --- | --- |
| A set for each tenant | Each entry lists every set, and each stream tries them all. A dead shard may have 10,000 tenants. |
| Free a set once all of its tenants have moved | One tenant that is left on a dead shard holds the new members of all the others |
| **List each grant with its lookup and tenants, and share a set among those that await the same sources now** | A set that loses a grant must be closed, and announced again by name |

Only a set that has lasted a second is sorted again, and less often the larger it is. Of the sets that await the same sources, the oldest has asked for markers, and takes no more ops.

### Grants that overlap

A tablet whose lookups gain a row during every round trip through the slowest shard is never free. That takes six a second if a shard is 0.5 s late.

In general no checkpoint is right for it. The leader dates a commit only to within a round trip. If a grant and a shard's change to the granted rows are closer than that, either may have come first. The change cannot be shown first, since the directory's
commit might hold a revocation. Nor can the grant, since the change might be one. Both together are right, but under steady writes on both sides each commit is tied to the next in this way.

| For the easier cases | Against |
| --- | --- |
| Stop the directory's stream until the shards have passed its last grant | A shard's commits wait for the directory, so it works only if a gap in the grants happens to cover a round trip. It delays everyone's revocations, and the leader cannot tell whether anybody starves. |
| Serve the tablet without its newest grants | It shows a part of the directory's commit whenever the granting table is synced too, or the commit also revokes |
| Serve it if the newly granted buckets are empty | It fails as soon as each new project gets a task. Every session would resolve its lookups twice. |
| Wait only for shards that have rows in the granted buckets | The row index would need a count for each source and bucket, on the hot path, and a shard's unread denial is in no bucket |

None of these was built. The nodes count the tablets that have waited long, so `status` shows the case.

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
