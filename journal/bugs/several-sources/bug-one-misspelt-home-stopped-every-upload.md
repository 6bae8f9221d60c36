# One misspelt home stopped every upload

**Seen.** A tester of 0.5.0 had the shards grant the rows of a further source, and gave a new tenant the home `s9`. No commit of that source was published, no write checkpoint was answered, and a restarted node served nobody.

**Cause.** A moving tenant's rows are frozen, so its revocations are unknown. The further source therefore waited for a moment with no move at all, and its markers queued behind its commit.

**Fix.** A move begins by touching every bucket that has the tenant's rows, lookups included. Other sources wait only for that. If a tenant's rows can deny another source's, they also wait for the moves that are under way, since a denial that only the new home has is in no bucket yet.

**Cost.** A move reads each of the tenant's records once more. All of a moving tenant's readers wait, and not only those whose rows differ.

**Test.** `a_tenant_that_cannot_move_stops_no_source_that_the_shards_grant`. The simulation now draws misspelt homes.
