# `devices revoke` did not wait for the archive

**Found by** a model, in a test of restores. After a restore of both sides, only the archive remembers a revocation. The command returned up to a second before that had it, and said nothing if it was away.

It now waits and warns as `deploy` does. It does not first ask `status` whether there is an archive, since that can wait for a hung node. The admin route does not wait, and nor does that of a deploy.

Test: `a_revocation_says_that_an_absent_archive_lacks_it`.
