# On Postgres 18, a failed import stopped a stream that had no spool

**Found by** a tester of 0.5.0.

**How it showed.** After a failure of the spool, the leader connected every 1.5 s with "unknown pgoutput message 0x41", and no commit arrived.

**Cause.** Postgres 18 sends Stream Abort for a large transaction with a subtransaction, even under protocol 1. The parser refused it, and only errors that were called undecodable were ever counted.

**Fix.** With no spool, nothing of an open transaction has been received, so the message is ignored. Any other message that makes no sense now
[costs the slot](../../decisions/ingest/a-failure-that-recurs.md) at the third attempt, on all three databases.

**Cost.** None.

**Tests.** `a_failed_import_does_not_stop_a_stream_with_no_spool_on_postgres_18` and `a_change_that_never_makes_sense_costs_the_slot_and_no_row`.
