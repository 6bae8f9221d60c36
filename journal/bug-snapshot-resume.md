# A snapshot resumed for the wrong user, and not after an unrelated deploy

**Found by** an independent test of the clients, by a model. It showed the second, and gave the first as a lead, which repeated.

**How it showed.**

- A download is cut after Ann's small buckets, and the app's user changes. Bob may read the large, shared part, so the node sent the rest,
  and the package saved Ann's rows as Bob's database.
- After a deploy that only added a stream, the node that began a download answered 404 to its resume.

**Cause.** A resume checked only the parts that were left. For those it compared the version of the whole config, as of the part's first
writing.

**Fix.** The snapshot's id names its user, and another gets 404. Checking the received parts instead would have ended resuming on any other
node, since small buckets change all the time. A part now keeps the `Meaning` of each bucket (its definition's fingerprint, and whether `*`
hides private columns), as of the last time that it was current.

**Cost.** The id has one more field. It was always opaque.

**Tests.** `a_download_that_began_with_one_users_rows_is_not_finished_for_another` and
`a_deploy_that_changes_no_row_of_a_download_does_not_end_it`. The older test of a deploy deployed the same text again, and now narrows the query.
