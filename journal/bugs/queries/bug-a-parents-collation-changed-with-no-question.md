# A deploy followed a parent's collation without asking

**Found by** reading, while grants by a member were given their padding.

For `job IN (SELECT id FROM jobs WHERE owner = auth.user_id())` on MySQL, a config of 0.5.0 got no warning, and its next deploy needed no `matches`. So `Ann` gained the rows of `ann` unasked.

**Cause.** The list of queries that a collation affects had only keys. Where ingest does the join, `owner` is the result of a link.

**Fix.** It has the parameters of each query's buckets too.

**Test.** `a_collated_column_of_a_parent_is_listed_too`.
