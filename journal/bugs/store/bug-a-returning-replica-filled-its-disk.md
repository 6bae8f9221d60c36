# A returning read replica filled its own disk

**Found by** a model, in the test of hangs.

**How it showed.** A replica with 28 MB of data on a disk of 140 MB missed 1.8 million changes, and exited for want of room. Once the store had grown, it never became ready again.

**Cause.** It took in the backlog as fast as the link allowed, though only applied entries can be trimmed. To make room for a copy it then deleted its store, but kept
79 MB of log.

**Options.** Demanding room for the whole backlog would turn many returns into copies.

**Fix.** It pulls no more while over two batches wait to be applied. Making room deletes a replica's log with its store. With those two alone, the first case still ran out of room, in a
flush of the store. So a replica now also wants up to 128 MB more room for garbage, or else takes a copy. That is a margin, and no proven bound.

**Test.** `a_replica_takes_in_no_more_log_than_it_is_about_to_apply`.
