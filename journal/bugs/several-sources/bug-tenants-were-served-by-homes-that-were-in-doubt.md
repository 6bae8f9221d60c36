# Tenants were served by homes that were in doubt

The simulation found all three within its first 100 seeds with tenants. Each could show a tenant with no rows, or with half of an operator's copy.

| Showed | Cause | Fix |
| --- | --- | --- |
| While `homes` was held, the tenants' rows were not. A move that was not yet seen let the old shard's deletes through. | The definitions by tenant depend on `homes`, but dependents were looked up only in a config that has a stream with joins | They are looked up whenever any definition has a link |
| A tenant left a shard and came back while the directory's slot was lost. That shard's backlog, with the operator's deletes and copying, was then published. | The repair of `homes` found no difference, so no move opened | From the start of a repair of `homes`, each shard is held until it has passed a marker that was sent after the end |
| A tenant whose home was no shard of the cluster from the start was served with no rows, and `status` said nothing. | The first copy of `homes` opens no moves | It opens one for each unknown home. The deploy then waits, and `status` names the tenant. |

For the second, a repair of every shard would have needed no new state, but each failover of the directory would have copied all shards.

**Tests.** The seeds of `every_tenant_has_the_rows_of_its_home_through_moves`. Before the fixes, 7 of 136 seeds showed a move with rows from before it.
