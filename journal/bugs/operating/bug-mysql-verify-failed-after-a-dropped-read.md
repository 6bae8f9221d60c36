# On MySQL, `verify` failed on a large joined table

**Found by** a tester of 0.5.0. With 400,000 joined rows and 128 MB, every `verify` ended with "an earlier call to MySQL was cut short".

**Cause.** `verify` gives up its sums when joined rows put most ranges in doubt, and drops that read. MySQL's snapshot has one connection, and
dropping a read aborted its task in the middle of a result. A copy whose table was withdrawn spoilt the next table's read in the same way.

**Fix.** A snapshot must be readable after a dropped read, which the trait now says. MySQL's read goes on to the end of its page, and ends
only with the snapshot. A table that cannot be paged is read to its end.

**Test.** `a_snapshot_can_be_read_after_a_read_that_was_dropped_on_mysql`.
