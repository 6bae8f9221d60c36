# The upgrade from 0.4.1 renames two kinds of bucket

**Found by** a tester of 0.5.0. The rows stay right, but tablets download them again.

**Open.**

| Buckets | Cause |
| --- | --- |
| On MongoDB, those of a query with a denial that nodes work out | The name has a part that says whether the denial's column is NULL. The fit for booleans spells it `false`, where 0.4.1 had `0`. |
| Those whose parameter is a JSON member that is a number | The fit for members files 7 and "7" under one name, as `->>` demands. |

Clusters of 0.5.0 have the new names, so going back would rename theirs. The first kind needs a bit in `Fit` that lasts through later deploys, for one release's sake. The second kind has no cheap fix: whichever spelling is chosen renames the other's buckets, and looking under both doubles a user's buckets, which can take her over the limit.
