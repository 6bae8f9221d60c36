# A leader that took over 25 s to resume its stream lost its claim, again and again

Found by an independent test of the fix for [a lost leader's sessions](bug-lost-nodes-sessions.md), by a model. No release had it.

## How it showed

A long transaction was open, so a new stream had Postgres decode old WAL for over 30 s. After a node was killed and
restarted, every attempt decoded that WAL, failed with `connection closed`, and began again. No commit was published in 180 s.

## Cause

That fix has Postgres end the claim's session once it has been idle for 25 s. Only the monitor kept it busy, and the monitor
starts after the stream has reached the stored position. A slow log between the claim and the stream, or during a
teardown, left the session just as idle.

## Fix

Taking the claim starts a task that sends an empty `SELECT` every 5 s until the connection is closed or dropped. So it covers
every wait of the holder, and stops with a frozen or lost process.

By our reading, the other sessions with a timeout need nothing. A snapshot's holder has a task of its own. A reader sends its whole
transaction in one message, and reconnects if it was held back. The sessions that create a slot, decode a transaction again
or wait for standbys are never idle inside a transaction.

## What was considered

- Asking only while the stream resumes would leave the waits for the log.
- Without the timeout, a frozen leader would again keep out a successor that has another role.

## Cost

One more query every 5 s. The heartbeat is too slow to count as the sign of life that other claimants look for, so they judge a
leader that is still connecting as they did before.

## Test

`abandoned::a_live_node_keeps_its_claim_while_it_waits_for_something_else`, which failed before.
