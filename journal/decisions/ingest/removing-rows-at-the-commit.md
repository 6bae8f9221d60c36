# Removing deleted rows at the commit

## The problem

A nightly job empties a price list and fills it again, in one transaction. With 20 of 20,000 rows changed, a tablet that was up to date got 20,001 rows in 5.9 MB, more than its first sync.
An upsert of the same rows cost 4.9 kB. Each delete became a REMOVE at once, so the row index had forgotten the digest when the insert came.

## Options

| Option | Verdict |
| --- | --- |
| Cancel a REMOVE against a later PUT in the open entry | Works only within 1 MB |
| Keep the deleted keys in memory or a scratch file until the commit | A new leader resumes in the middle of a transaction, and would never remove them |
| Turn a large delete into a copy of the table | Reads all of a large table because a part of it was purged |
| Note the keys in the row index, and look their records up at the commit | A purge would read each cold record twice |
| Move the record under another key | `verify`, the tidying of retired definitions and a deploy's count would all miss it |
| **Leave the record, and note a copy of it under another key** | Built |

A small transaction keeps its notes in memory, and so writes nothing more than before. Notes reach the row index only when an entry is sealed within the transaction, or at 256 kB.
A large purge then pays for one more copy of each record in the log, and for no more reads of cold records.

## What is still removed at once

- **A row that has drafts.** A deleted share that stayed until the commit would go on granting. A row that the transaction wrote next would be put in the former user's bucket, and tablets can be sent superseded ops.
- A row whose key is presumed, since a record there means that the key is taken, and a row that is left out.
- Any row in a replay that has no lost log to be compared with. In one that has, a row that comes back counts as a loss: MySQL may have drawn the transaction's bounds elsewhere the first time.

Tests: `reloads.rs` in ingest's Postgres tests. One of them replaces the leader after every entry of a reload.
