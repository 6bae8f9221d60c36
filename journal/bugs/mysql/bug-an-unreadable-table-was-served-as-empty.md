# A table that could not be read was served as empty

Found by a model, in the test of the connectors.

| It showed as | Cause | Fix |
| --- | --- | --- |
| After a first start on a MySQL table with no key, a tablet completed checkpoints with 0 of 10 jobs | Only a table that had once been served held its readers | Any that exists and cannot be synced does, on every source |
| A deploy of `FROM jbos` on MongoDB emptied tablets | An absent collection is described as an empty table, so nothing was missing | Admission counts it as missing. A running config still reads it as empty. |

A deploy that only adds a query of an unusable table was admitted with a warning. With the hold it would stop that stream's
subscribers, so it is now refused, unless it is the cluster's first.

## Wildcards

Passing over an unusable table would spare a wildcard's readers a stray copy with no key. But it cannot be told from a shard that
lacks its key by mistake, so they are held. On Postgres the publication says which tables a wildcard stands for, and nothing changes.

Tests: `a_table_that_is_unusable_from_the_start_is_never_served_as_empty`, `on_mongodb_a_deploy_with_a_misspelt_collection_is_refused`.
