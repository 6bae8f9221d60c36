# `homes` and `of_user` were not reviewed

A tester of 0.5.0 found it. `WHERE suspended != 'true'` in `homes` synced a suspended tenant. With integer user ids, `of_user` matched nobody, so a
write checkpoint waited for no shard.

**Cause.** The two queries never entered the list that the reviews read. The fits of a plan passed over the routes of `of_user` too, while its rows
were filed as fitted.

**Fix.** `Queries::all` and `Plan::routed` include them, and every review and fit reads those. A fault holds the definitions that locate tenants.
Integer ids now match.

**Cost.** A config in service that has such a mistake is held until it is corrected.

**Test.** `sources::homes_and_of_user_are_reviewed_as_any_other_query`.
