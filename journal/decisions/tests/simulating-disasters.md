# Disasters in the simulation and the checker

The archive and `serve_stale_seconds` had a model and tests of single stories, but met no random faults.

## The simulation

`--disasters` runs the real uploader and restorer against object storage in memory, whose calls are delayed, lost, hung or refused. It is a mode of its own, so the
older seeds keep their stories. The judge restores each new head into an empty machine, and so knows from outside what the archive holds. A cold start may no longer lose
that, whatever became of the disks, unless the archive was in trouble and the witness had not restarted.

The first 200 seeds broke one promise, and the next thousand about ten. After these fixes, 500 others broke none.

| What happened | Cause | Fix |
| --- | --- | --- |
| Disks from a backup started without the archive, and lost what it held (seeds 2367, 2387, 2447, 2448) | The backup was of a cold start that had itself been lost. A voter never restored a branch that diverged from its own, for fear of a clone. | It restores the later branch, unless the record names its own. If that record may have been restored too, the two cases look alike, and it waits for an operator. |
| Empty voters waited for an operator beside a sound archive (1338, 1447) | Only the holder of a spoilt log turned to the archive, and it was a former voter. | The empty voters then restore by themselves. |
| A node stopped when an import failed (1054, 2079) | On demand, that was taken for a failure of the log. | It calls off the fill, and tries again. |
| "The voters changed unasked" (1393) | The judge knew founders by their new history, and those that restore keep the old one. | The judge's mistake |

One more came from writing the operator's part. If the first start of a cluster is cut between its write to Postgres and its write to disk, the record names a cluster, the
archive is empty, and the voters asked for a `teardown`. They now go on if no leader has ever read the source.

I expected stale serving to yield the most, since it skips the barrier. It yielded nothing.

## The checker

Its excuses were switches that stayed on. The start of folding allowed any reset and any hold for the rest of the run, and a run with migrations allowed holds from its first line.
Now each fold, loss and lost majority is an allowance that lapses, and covers only the ticks begun until then.

| Before | Now |
| --- | --- |
| Any reset, once folding had begun | Only of a tablet that was behind a fold or a loss, or had been cut off. With an archive, a loss excuses no tablet that the archive had. |
| A checkpoint that was 10 s old could be an overdue hold's, as on a slow tablet | The hold must have had a cause, and no tablet may have got past it for 10 s. |
| In a run with migrations, an overdue checkpoint could lack every team | Only if the teams' buckets have other names after the hold. |

Tests that spoil disks by themselves, and not through a round of faults, still allow a loss for their whole run.
