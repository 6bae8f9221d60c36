# Bug: a spool outlasted MongoDB's cursor

## What happened

Found by reading. While [a spool is compared](../../decisions/ingest/comparing-in-key-order.md), nothing reads the source. MongoDB's manual says that it may close a session after 30 idle minutes, with its cursors.
The scan took `CursorNotFound` for a failure, so the copy would begin again, fill the same spool, and fail again. At 100,000 rows a second that takes a spool of 180 million.
The test closes the cursor with `killCursors`, and failed with code 43.

## Fix

The scan goes on from its last id under a later snapshot, as it does when the server has dropped its history. `verify` cannot, but it is bound by that history already.

## The other sources

Postgres ends a connection that is left unread, and its reader already goes on from the rows that it has delivered. MySQL reads in pages, on a session that may idle for a week.
A MySQL table whose key cannot be paged is one query, which may be left unread for an hour.
