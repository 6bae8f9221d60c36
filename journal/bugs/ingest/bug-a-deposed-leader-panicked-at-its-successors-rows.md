# A deposed leader panicked at its successor's rows

Found by an independent check of the promises, in its first run of huge commits.

## How it showed

A commit moved four parents of 60,000 rows. The leader was paused for 4 s while it placed them, and another voter took over and finished the
work. A second after it woke, the old leader exited with 70: `op 1.017753906 would replace 1.019552987`. No tablet got a wrong row, but that node's
tablets were dropped, and the cluster was one voter short until it was started again.

## Cause

Ingest learns that its term is over between steps, and a step that places rows is long. Meanwhile the node, now a follower, applies the new
leader's entries to the same row index. So the old term read a record whose op was later than its own last one, and an assertion took that for a bug.
Any step that writes rows could do so.

## Options

| Option | Judgement |
| --- | --- |
| Apply no entry of a later term until ingest has ended | Ingest would never see another's rows. But a follower, and so its tablets, would wait for a step, a disk read or the end of a runtime, just when the cluster has lost time already. |
| Ask the log whether the term has ended | That flag is set by another task than the one that applies entries, so it can be late. |
| Drop the assertion | The log refuses those ops anyway. But in a leader that is not deposed, it guards live rows against compaction. |
| Ask the row index (chosen) | An entry writes its records and its last op id under one lock. If the index has an entry with that op, another leader wrote it, and the term ends. If not, it is still a bug. |

The check now comes before any op of the row is made, and not after each.

I looked for the same mistake in every other assertion and `Malformed` error of the writer, the pipeline, copies and deploys. They test the term's own memory or a single
value's encoding, and none compares two reads of the index.

## Tests

`a_leader_that_reads_a_row_of_its_successors_ends_its_term` panicked with the same message before the fix. `a_row_whose_op_no_leader_has_written_is_a_bug` keeps the guard.
