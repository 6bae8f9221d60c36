# The upgrade from 0.4.1 renames two kinds of bucket

**Found by** a tester of 0.5.0. The rows stayed right, but tablets downloaded them again: 4,000 of 4,000 posts. The first kind is fixed, and the second is open.

## MongoDB's buckets of a query with a denial

**Cause.** If nodes work the denial out, the name has a part that says whether the denial's field is NULL. The fit for booleans spelt it `false`, where 0.4.1 had `0`. The tester had suspected the seal's key, which does not change.

**Fix.** Clusters of 0.5.0 have the new names, so neither spelling suits everyone. `Fit::numbers_null_flags` keeps the old one. A config gets it if the config in service has it, or has yet to be fitted to MongoDB. So it lasts through later deploys, and a cluster of 0.5.0 never gets it.

It applies only to a part in which every query of the definition files a test for NULL. Nodes turn a boolean into its number there, and anything else into NULL, so no request finds other rows than before. A deploy that changes which parts those are repairs the table.

**Cost.** One more bit in the fit, for one release's sake.

**Left.** A query that also has a join which ingest keeps is still renamed, by my reading. Its keys are not its buckets' parameters, so the part's place would have to be followed through the hops.

**Tests.** `a_denial_of_documents_keeps_the_buckets_of_the_last_release`, and the same `…of_release_0_5_0`. Each upgrades, deploys again and writes.

## Buckets whose parameter is a JSON member that is a number

**Cause.** 0.4.1 filed the member 7 under `[7]` and "7" under `["7"]`. To `->>` they are the same, so a claim must get both, and the fit for members files both under `["7"]`.

**Why it stays.** Either the two buckets become one, and one name goes, or each claim gets both.

| Design | Why not |
| --- | --- |
| File both under `[7]` | It passes the tester's case, and renames the buckets of every app whose members are strings of digits. |
| Look under both names | It doubles such a user's buckets for each key, for good. That can take her over the limit, and a lockout is worse than one download. Keys that ingest joins need one spelling in any case. |
| Choose the spelling by the data at the upgrade | It needs a pass over each table before the fit is settled, and a stored choice for each key that lookups, joins and tenants all follow. A mistake there loses rows, to save one download. |

**Test.** `known_issue_a_member_that_is_a_number_renames_its_bucket_of_the_last_release`.
