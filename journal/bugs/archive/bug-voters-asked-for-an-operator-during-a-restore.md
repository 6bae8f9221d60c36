# Voters asked for an operator during a restore

**Found by** an independent test, by a model, in the logs of a restore over a slow link.

**How it showed.** One voter was restoring from the archive. For a minute the others said that they waited for an operator, since no voter had a usable log. For
that message the manual advises `voters recover`, or emptying every voter. Nothing was needed but time.

**Cause.** Once it has the image, and until its log reaches the image's end, the restoring voter holds data and cannot lead. That looks like a spoilt disk.

**Fix.** Its report already says that it is preparing its disk, and the others then say that they wait for it to start the cluster. Only the words change. Giving recovery's rules
a new case would also have changed which node turns to the archive.

**Test.** `no_voter_asks_for_an_operator_while_another_restores_on_s3`. A first try on a narrow link passed without the fix, because its segments were small. A long round trip shows it.
