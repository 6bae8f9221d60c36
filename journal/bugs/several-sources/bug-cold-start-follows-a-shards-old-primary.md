# A cold start followed a shard's old primary, and took published commits off tablets

**Found by** a tester of 0.5.0.

**How it showed.** A shard failed over. The node then started on an old or empty disk, while only the old primary was up. Tablets went back to that server's rows.

**Cause.** Only the witness waited for every host in `uri`, and the witness is the first source.

**Fix.** Each other source makes the same check, with the same code, at its first connect after a cold start.

**Cost.** As for the first source, a dead host must be taken out of `uri` before a cold start serves.

**Test.** `a_cold_start_does_not_follow_a_shards_old_primary_while_the_new_one_is_down`.
