# Three gaps in the grants that follow MySQL's collation

**Found by** two testers of [that fix](bug-mysql-grant-misses-another-case.md), before it was released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| While a migration had made only the first shard's column `_ci`, `ann` got `Ann`'s rows from a shard that was still `_bin`. | The sources' fits were merged, and the first one's collation won. | A column whose shards or tables differ goes by bytes. The readers of those with a loose collation are held until all agree. |
| `auth.user_id() IN (owner, helper)` gave `Ann`'s row, where MySQL compares the list under `helper`'s `_bin`. | The list becomes one equality for each column before the review sees it. | A list of two collations is refused. |
| `validate` passed a collation that a first start then refused. | The review asked the plan's fit, and `validate` has none. | The review asks what the config means. |

**Test.** `fits::two_collations_are_refused_in_a_list_or_among_shards_even_before_the_fit`

**Still open.** A grant by a JSON member heeds the spaces at its end, which MySQL's `->>` does not. That gives fewer rows.
