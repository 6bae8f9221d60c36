# A partitioned table with no partition was not followed

A model found it with `random_migrations`, in one of about 90 runs, with `MIGRATION_SEED=13381649480119620445` on Postgres 14, and that seed repeated it 5 times of 5. A checkpoint lacked a new partition's row.

I first blamed the switches of `publish_via_partition_root` next to it in the history, and 25 timings of those showed nothing. The tracked tables at each review told more: the root had lost its last partition long before.
A root is known only through its partitions, so its OID was not kept. It got a partition and a new name while no node led, and was then taken for dropped.

Now each partitioned table that a query names is kept with its OID, in the state and in the source's record. So it is followed through a rename, and holds its readers if it leaves for another schema.
The test that showed it is `a_root_that_is_renamed_before_its_first_partition_is_seen_is_followed`.
