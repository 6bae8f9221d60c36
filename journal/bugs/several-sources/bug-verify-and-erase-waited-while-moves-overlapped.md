# `verify` and `erase` never began while moves overlapped

**Found by** the review of 0.5.0's known issues.

**How it showed.** Under steady sign-ups with `tenants`, some tenant is always moving. Both commands waited for a moment with none.

| Option | Against |
| --- | --- |
| Stop the directory's stream until the open moves have ended | Their copies wait for its markers |
| Queue new moves meanwhile | A queued move is still open, and its tenant's readers would wait for a check |
| **Do without that moment** | A moving tenant's rows are counted, and not compared |

**Fix.** `verify` waits 3 s for such a moment. It then counts the moving tenants' rows from their records, as it already did for a move that begins while it runs. The stream waits while those records are read, so past 20,000 rows it still waits for the
moves. `erase` waits only for the moves that were open when every source had been read up to its start.

**Open.** A deploy that adds `tenants` still needs a moment with no move. The nodes are told of no move until it is active, so every tablet would wait for those that are open then.

**A wrong guess.** A table that has left a shard keeps its records until no tenant is moving, and a tester saw `erase` pass over those. It now waits for such a table, and so for a moment with no move.

**Test.** `verify_and_erase_end_while_moves_overlap`.
