# Bug: a verification kept erased ids

## What happened

We paused `verify` in a table of 3.5 million rows with a lock, deleted a row, and ran `erase --id` for it. It said Done. The id was still in a nameless file
beside the row index, which we read through `/proc`. The file goes when that table has been compared.

The opposite was wrong too. On a node whose row index was over half of its budget, `erase` was refused during all of every `verify`, even one that would spool nothing.

## Cause

A copy sorts the keys that it has seen in files, past two million of them, and an integer key is the id itself. The docs said that `erase` waits for these files. But only the reader
knew of them, and the check of the data directory cannot see a file with no name. 0.3.0 had the same files, and never waited for a verification.

## Options

| Option | Outcome |
| --- | --- |
| Wait for every verification | An hour's refusal at a billion rows, whatever the tables |
| Have an erasure start the verification again | Nobody is refused, and no old snapshot is read afterwards. It is the better end, but erasures that come often would starve `verify`, and ingest does not know of one until it has settled. Not built. |
| Encrypt the files with a key in memory | The node could still read the row after Done. Not built. |
| **The reader says when it has files or will have them, and when that is over** | Chosen |

Before its snapshot, the reader says so if the whole index is large enough for either kind of file. Once it knows its tables, it takes that back after the last that will be spooled or has many integer keys.
It guesses their number from the records' bytes, and errs on the high side.

## What is left

Rows that no definition selects have no records. So in a large table of which little is synced, the reader speaks only as it writes its first file, and an erasure may have ended
just before. The notes of rows that the stream wrote during a copy are reported as late. The second option [later ended that](bug-a-verification-wrote-ids-after-an-erasure.md).

Unlike 0.3.0, `erase` can fail beside a long `verify`. It waits a minute, erases nothing, and says why.
