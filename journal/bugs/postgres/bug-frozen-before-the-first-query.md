# A node that froze just after its login kept a WAL sender for good

**Found by** a model, in a reading of [an earlier fix](bug-a-frozen-candidate-kept-the-wal-sender.md).

**How it showed.** A relay held back a replication connection's first query, and Postgres never ended the session. With one free WAL sender, nobody else could stream.

**Cause.** `idle_session_timeout` was set by that query, since Postgres 13 would refuse it at login and hide our message that it is too old.

**Fix.** It is set at login too, and that refusal is turned into the message. That last part has not been run against Postgres 13.

**Test.** `a_node_that_freezes_before_its_first_query_gives_up_its_wal_sender`.
