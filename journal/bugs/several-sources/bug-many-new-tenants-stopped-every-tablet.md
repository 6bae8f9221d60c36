# Tens of thousands of new tenants stopped every tablet

**Seen.** A tester of 0.5.0 inserted 40,000 tenants, one commit each. A write to another tenant had not arrived a minute later.

**Cause.** Each commit opened a touched set, each entry listed every open set, and each node searched that list once for each set. A look at the moves also ended at most 16 of them.

**Fix.** Past 64 sets, moves with the same destination share one. Nodes find a set by a map. A move with few rows no longer counts against a look's limit. The write now takes 0.9 s in a debug build. [Who waits for a source](../../decisions/several-sources/who-waits-for-a-source.md) says why the destination matters.

**Cost.** A tenant that shares a set waits for the others in it, even if its own home is changed again meanwhile.

**Test.** `thousands_of_new_tenants_on_a_shard_that_is_down_delay_no_other_sign_up`.
