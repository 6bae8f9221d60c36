# A deposed leader's op ids were used twice

Found by an independent test that recorded clients' requests under random faults, by a model.

## How it showed

A leader died with entries that it could not commit, and its successor published the same ids for other ops. When the cluster later
went on from the dead leader's disk, tablets got checksum mismatches in place of a CLEAR.

## Cause

A new term went on from its log's last id. A history is known by its ranges of ids alone, so two histories looked like one.

## Fix

Every term starts above the record's ceiling, as a cold start does. That was not enough by itself, since only *checkpoints* waited
for the ceiling, and a large transaction or a copy wrote ops far past it. Now no row is begun at the ceiling, and a successor leaves
a further million ids for the one that was under way. With unique ids, all that goes by `Timeline::contains` is right again.

Each election now leaves a gap, and a node remembers 1,024. It forgets those above the last loss first, so that elections cannot
crowd out a gap in which checkpoints were lost.

## Cost

A term takes at least two million ids, of an era's 537 million. Each row checks one more number. While large objects are locked,
copies stop at the ceiling, where only checkpoints did.

## Tests

`ids::a_leader_passes_the_ids_in_entries_that_the_last_one_could_not_commit`, `ids::a_large_transaction_stops_at_the_ceiling_until_that_is_raised`,
`a_gap_in_which_checkpoints_were_lost_outlasts_those_of_elections`
