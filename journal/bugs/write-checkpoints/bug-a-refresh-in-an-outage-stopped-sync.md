# One refresh while the source was away stopped an app

**Found by** a model, in the test of the access fixes.

**How it showed.** After one failed `requestCheckpoint`, the app had 2 of 20,000 published rows 45 s later. A revoked one kept its rows. So did one that had last written in the
other mode.

**Cause.** The SDK counts a number before it posts it. Every later connect then posted a number above the record, got 503, and dropped its stream.

**Options.** A connect and a request look the same. Answering both without the leader could release a write early: a slow leader may enroll the client by a marker from
before that write.

**Fix.** A request never repeats a number. So one that this node refused at least 2 s ago is a connect or a reminder, and is answered as the leader would, if the leader
promptly says that it is unavailable. The node then asks the leader until that is recorded. If the node dies first, the SDK's reminders do so.

**Test.** `a_number_that_was_refused_while_the_source_is_away_is_answered_at_a_later_connect_and_then_recorded`.
