# One snapshot of large rows held all of them in memory

**Found by** an independent stress test, by a model.

**How it showed.** A snapshot of 250 rows of 4.3 MB took a node with a budget of 512 MB to 1,060 MB.

**Cause.** The sorter merges its runs in one pass, and read each run's next record whole. A run is 8 MiB, so each such row was a run.

**Fix.** The merge reads a record only as far as its key. The value follows when its turn comes, into one buffer.

**Cost.** Eight more bytes for each record in the scratch file.

**Test.** `a_snapshot_of_large_rows_does_not_hold_them_all_in_memory`.
