# A row that the shards granted overtook the deletion of a tenant's home

**Seen.** A tester of 0.5.0 suspected it from the code, and the test below showed it. The shards granted the rows of a further source. A tenant's row of `homes` was deleted, and a row of that source was then
written. A user whose only grant was that tenant's got the later row.

**Cause.** The further source waited for markers through the shards. A shard's marker writes no row, and so does not wait for the directory.

**Fix.** A source whose rows a tenant's table grants or denies also depends on the source of `homes`.

**Cost.** That source's commits wait while the directory is down.

**Test.** `a_row_that_the_shards_grant_waits_for_the_deletion_of_its_tenants_home`.
