# A snapshot resumed for the wrong user, and not after an unrelated deploy

**Found by** an independent test of the clients, by a model. It showed the last, and gave the others as leads, which a second such test ran.

**How it showed.**

- A download is cut after Ann's small buckets, and the app's user changes. Bob may read the large, shared part, so the node sent the rest,
  and the package saved Ann's rows as Bob's database.
- The same if Ann herself has lost a small bucket meanwhile.
- After a deploy that only added a stream, the node that began a download answered 404 to its resume.

**Cause.** A resume checked only the parts that were left. For those it compared the version of the whole config, as of the part's first
writing.

**Fix.** The snapshot's id names its user, and another gets 404. The first fix stopped there, and missed the lost bucket. Asking for the
received parts to be current would have ended resuming on any other node, since small buckets change all the time. So the id also has a hash
of the buckets' names. If that differs, every part must be one that the node still has and the user may read. A part now keeps the `Meaning` of each bucket (its definition's fingerprint, and whether `*`
hides private columns), as of the last time that it was current.

**Cost.** The id has two more fields. It was always opaque.

**Tests.** `a_download_that_began_with_one_users_rows_is_not_finished_for_another`,
`a_download_is_not_finished_once_a_bucket_that_it_has_received_is_lost` and
`a_deploy_that_changes_no_row_of_a_download_does_not_end_it`. The older test of a deploy deployed the same text again, and now narrows the query.
