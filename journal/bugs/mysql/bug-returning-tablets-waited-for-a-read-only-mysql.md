# Returning tablets waited for a read-only MySQL

**Found by** a model, in a test of [an earlier fix](bug-two-mysql-fixes-stalled-everyone.md). After a restart beside a read-only server that replicates from nobody, a returning tablet got 503, and `status` gave no reason. 0.4.0 served it.

**Cause.** MySQL names no run, so each cold start counts as a possible loss. We had thought that it took a deploy. A returning tablet with no record is then enrolled before it is served. That request
was refused along with real write checkpoints, since such a server cannot tell which writes it lacks.

| Option | Verdict |
| --- | --- |
| Serve the tablet with no number | Its write checkpoint could go back. |
| Confirm no enrolment | A tablet from another service awaits a write that we never saw, and would be released early. |
| **Confirm no renewal** | Chosen. The tablet awaits a number of ours, whose write was confirmed when we gave it. A cold start already releases every assigned number with no such check. |

The node now asks for `Renew` with op zero, which any leader since 0.4.0 carries out as an enrolment. A tablet could still be released early if it came from another service, was served without a number, and
then returned after a cold start, all beside a server that lacks its write. 0.4.0 released it at once.

`validate` now names such a server, and so `status` does. A flag that refusals set would have stayed until the next request. `confirm_primary` returns its refusal as a value, so `Error::Busy` has one meaning again.

**Test.** `a_read_only_server_refuses_write_checkpoints_and_nothing_else_on_mysql` now restarts the node. Without the fix, its tablet waited out the 120 s.
