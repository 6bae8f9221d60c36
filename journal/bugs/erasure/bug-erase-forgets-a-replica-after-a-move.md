# `erase` said Done beside a replica that held the row, once the voters' disks and then the record were lost

**Found by** a tester of 0.5.0. A replica was stopped, and the voters were emptied. `erase` still named the replica. After a move of the
database, a new slot prefix or a `teardown`, `erase` exited with 0, and the replica's disk had the row in plain text.

**Cause.** The list of replicas has two copies, the voters' and the record's, so that either may be lost. The voters restored the record's
copy, but the record never restored the voters'.

**Fix.** The leader takes the record's names into its own list whenever it reads the record. It remembers the names that it has been told to
forget, so that a read which began earlier cannot bring one back.

**Test.** `emptied_voters_still_know_of_a_replica_once_the_record_has_lost_it`.
