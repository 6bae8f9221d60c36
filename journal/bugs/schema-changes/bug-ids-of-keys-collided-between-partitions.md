# Ids that `*` made of keys collided between partitions

**Found by** a tester of 0.5.0. One partition had the key's columns the other way round, so rows (1, 3) and (3, 1) both got `[1,3]`. Where each partition had a key of its own, a tablet had 4 rows of 16.

**Cause.** The id had each partition's own key, in its own order of columns. Shards had the same fault.

**Fix.** All tables that are read under one name [share an id rule](../../decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md), which starts in the parent's order. Keys that are unique only within each table are refused, and hold a query that is in service.

**Cost.** A query whose tables' keys happen never to repeat is refused too. `SELECT *, event_no AS id` keeps its ids.

**Tests.** `random_keys::`, `row_ids::keys_that_are_unique_only_in_each_table_make_no_ids` and `shards_whose_columns_differ_in_order_make_ids_alike`.
