# Erasing a row from every disk

## The problem

After a delete and `compact --fold-all`, the row could still be read in every node's log, and a large value in the row index. The command
also acted on one node only.

## Options

| Option | Outcome |
| --- | --- |
| Encrypt each row or user under a key, and destroy the key | Every read pays, encrypted rows do not compress, and the keys need erasing in their turn. |
| Find the row's ops, and rewrite only those | The log is compressed in batches and has no index by row, and the operator must name every row. |
| An entry in the log that each node acts on | Covers absent nodes, but needs a new kind of entry, and still a poll to say when it is done. |
| **Drop all history up to now, on every node** | Chosen. It reuses the fold, the index's purge and the trim. |

Absent nodes turned out to need nothing. Once no log reaches back to theirs, only a copy can bring them up to date, and that replaces all
of their files.

## Details that mattered

- **The log could not be emptied.** Trimming always kept the newest file. It may now remove that too.
- **The order is seal, then open the era.** The log cannot be trimmed past the last entry that the machine holds, and the log's last entries
  may be Raft's own, which the machine never sees. The era's entry moves the machine past the sealed files.
- **Live peers are waited for,** so an erasure costs no copy. The test checks that.
- **A copy of tables from Postgres may hold an older snapshot,** and would write the deleted row again afterwards. The command waits for it.
- **A node that copies a peer meanwhile** may have got files that were not erased yet, and is reported as not erased.

The test's first duty is to be able to fail. It plants a value that no compressor shortens, unpacks every zstd frame that it meets, and
checks that it finds the value in the log, the row index and the store *before* the erasure, and a live value after it.

The fold of all history has since been replaced: see [An erasure that can be believed](an-erasure-that-can-be-believed.md).
