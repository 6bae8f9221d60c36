# A replaced config used up a row's 1,000 groups

**Found by** a tester of 0.5.0. A notice had 600 readers. After a deploy from `LIMIT 50` to `LIMIT 60`, 200 of them lost it.

**Cause.** The limit counted the groups of all configs in the order of their definitions, and the newest came last.

**Fix.** The active config's drafts join their groups first. Another config that finds no room is marked as crowded, as it is for want of bytes. A standby then ends, and a pending config's table is repaired when it becomes active.

**Cost.** The readers of such a table wait for that repair at the deploy.

**Test.** `gaps::a_replaced_config_takes_none_of_a_rows_groups`.
