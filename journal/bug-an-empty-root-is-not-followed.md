# A partitioned table with no partition is not followed

This is open. `random_migrations` found it in one of about 90 runs, with `MIGRATION_SEED=13381649480119620445` on Postgres 14, and that seed repeats it 5 times of 5. A checkpoint lacked a new partition's row.

I first blamed the switches of `publish_via_partition_root` next to it in the history, and 25 timings of those showed nothing. The tracked tables at each review told more: the root had lost its last partition long before.
A root is known only through its partitions, so its OID was not kept. It got a partition and a new name while no node led, and was then taken for dropped.

The fix is to describe such roots with their OIDs, and keep those in `Identities`. The test is `known_issue_a_root_is_renamed_before_its_first_partition_is_seen`.
