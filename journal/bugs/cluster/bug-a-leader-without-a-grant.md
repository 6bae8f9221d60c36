# A leader whose login lacked a grant kept the lead

**Found by** a model, in a reading of [an earlier fix](bug-leader-without-postgres.md).

**How it showed.** Voters had different roles, as during a rotation. The leader's could log in but not read a catalog, so all sync stopped, although another voter could have led.

**Cause.** The only trial of the source was whether a node could connect.

**Fix.** While ingest, a table or a deploy is held up, the leader runs the source's part of `validate` every 10 s. If that finds errors it has the other voters do the same, and hands over to one that finds fewer, twice in a row.
Demanding none would let a fault that all share, such as an unpublished table, pin the lead. A voter of an earlier release refuses the question, and is not chosen.

A slow disk, or slow cores that keep time, still keep the lead. Commits are then late, not stopped.

**Test.** `the_lead_goes_to_the_only_voter_that_lacks_no_grant`.
