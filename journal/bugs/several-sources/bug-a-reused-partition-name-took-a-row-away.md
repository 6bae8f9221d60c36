# With `tenants`, a partition that took a renamed one's name took rows off tablets

**Found by** a tester of 0.5.0. A connected tablet lost each row that moved from the renamed partition to the new one. After the rename alone, `verify` failed.

**Cause.** A tenant's subkey hashes its table's name. The renamed partition's records kept the old hash, so two records had one subkey, and one's REMOVE cancelled the other's PUT.

**Fix.** A renamed table keeps its first name for its tenancies. A table that arrives under a name which is so kept has its own number added.

Hashing the parent's name would let partitions be named freely on each shard. But a row that moves between partitions would then have two records with one subkey.

**Cost.** A tenant that moves from or to such a partition is sent those rows again.

**Test.** `tenancies::a_partition_that_takes_a_renamed_ones_name_has_subkeys_of_its_own`.
