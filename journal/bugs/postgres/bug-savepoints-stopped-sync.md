# Savepoints stopped all sync, in two ways

Found by a model, in an independent test of Postgres as a source. Both came with [the spool](../../decisions/postgres/spooling-open-transactions.md), so 0.3.0 has neither.

## An import with a savepoint for each row

150,000 upserts into a table that is not synced took a second, and stopped every tablet for minutes on Postgres 15.

We set `logical_decoding_work_mem` to 8 MB. Postgres cannot send a piece in the middle of an upsert, or while it decodes again what was confirmed. It then spills its largest
subtransaction, which frees one row, and before version 17 it searches all of them to find that one.

Before 17 we now leave the setting as the server has it, as 0.3.0 did. Other commits then wait for a piece of 64 MB, which is about half a second. An import of over about 400,000 such rows
meets the same search with any consumer, until the operator raises the setting. We do not raise it ourselves, since the memory is the source's.

## No free connection

The check for unreported rollbacks needed a new connection. When the app's pool had taken them all, the leader closed its own in order to connect again, and the pool took those too.

The check now falls back on the session's connection, and so does the question why a stream is silent. It is not the first choice, because a slow read of the catalog may be ahead of it there.
If the spool fails all the same, that connection is kept for the next session, in case it gets no other.

## Tests

`an_import_with_a_savepoint_for_each_row_is_decoded_again_in_memory` and `savepoints_are_checked_while_postgres_gives_no_further_connection`.
