# A write during a concurrent detach kept Postgres crashing

Found by an independent test of the fixes to ingest, by a model.

## How it showed

Under `FOR ALL TABLES` with `publish_via_partition_root`, a partition was written while its detach was pending: directly, or by
an `UPDATE` of the root that was already running. Postgres restarted about once a second until the node was stopped.

## Cause

The WAL sender crashes on that write ([the earlier experiment](../schema-changes/bug-concurrent-detach.md)), which restarts the whole server. That
is Postgres's bug. The loop was ours: a crash sends no error, so it looked like any broken connection, and the same WAL was asked
for again without limit.

## Fix

Before each stream under such a publication, the leader reads when the server last reset its statistics. Crash recovery does
that, any role may read it, and the postmaster's start time would miss a restart by the postmaster itself. A crash counts against
the stream before it unless that had caught up, had moved our position, or was told goodbye (57P01, 57P02), as a sender is when
another process crashes. Three in a row are a gap: a new slot, and a repair of every table.

The crash also interrupts the detach, so an application that writes straight to the partition would crash each new slot in turn.
The second time, the leader starts no stream until no detach is pending, and `status` names `FINALIZE`.

Skipping only the one transaction, as for an unprintable value, is not possible: the sender dies before it names the transaction,
and reading the slot by SQL crashes too.

## Cost

Postgres still crashes about four times for each slot, since the first crash cannot be foreseen and one alone proves nothing. The
count is in the leader's memory, so a new leader starts it again. Under this publication only, three crashes for other reasons
also cost the slot if each strikes a stream that has made no progress, is behind and reads no goodbye. Each connect makes one more
query, or three under this publication.

## Tests

`a_write_during_a_concurrent_detach_does_not_crash_postgres_for_ever`, which failed before,
`crashes_that_the_stream_did_not_cause_keep_the_slot`, and the unit tests in `crashes.rs`.
