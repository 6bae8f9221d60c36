# A first copy outgrew a small budget

**Seen.** With a budget of 256 MB that a cgroup enforced, the kernel killed the node in the first copy of 8 or 10 million rows, in six runs of six. The cause is in no release.

**Cause.** The [cache of busy records](../../decisions/ingest/always-caching-busy-records.md) took in all that the log wrote. A first copy filled its 64 MB within seconds, while the process still had room. Filters, fences and a merge's buffers grew later, and the cache never shrank.

**Wrong guess.** That the larger keys of [key order](../../decisions/ingest/the-row-index-in-key-order.md) were to blame. The build before them grew alike, side by side.

**Fix.** A buffer whose keys are mostly new adds nothing to the cache. And the cache gives memory back above 93% of the budget. That is above the limit at which streams are refused, or a wave would push the whole cache out.

**A second cause,** [since found and fixed](../../decisions/ingest/what-a-bulk-jobs-readers-wait-for.md#memory). The first copy of 10 million rows now ends in 256 MB, with nothing to spare. But a `verify` just after it had the node killed, in 256 and in 384 MB. In 512 MB the process grew by 100 MB as it began to serve,
and by 20 more as its 117 runs were merged. We did not find what takes the first. A merge or a scan takes 256 kB for each run, and `verify` adds a scan.

**Tests.** `an_import_is_not_cached_and_still_replaces_what_is` and `it_gives_memory_back`.

## A third cause

On eight idle cores, 0.5.1 was [still killed](../../measurements/at-the-limits-of-0-5-1.md#3-150-million-rows-and-small-budgets): in the first copy in 256 MB, and in a deploy in 384.

**Cause.** A heap profile showed 160 MB alive when the process held 245. The rest was small blocks that had been freed, which the allocator keeps for 10 s. Only large blocks were returned at once. Of the 160, the copy's
filter took 32 MB whatever the budget, and in a deploy its keys took 36. And the cache filled the process to seven eighths, which in 384 MB leaves less than one burst of a copy, a merge and a flush.

**Wrong guesses.** That zstd's own allocations were the gap: all that lay outside our allocator was 16 MB. That returning freed blocks at once would do alone: of two such runs, one was killed.

**Fix.** Within 56 MB of the budget, all freed blocks are returned at once. The filter and the keys have a share of the budget. The cache leaves 80 MB free, or an eighth if that is more. From 640 MB up, only the first of
these and the size of those buffers change anything.

**Cost.** The first copy in 384 MB ran at 118,000 rows a second against 138,000, in one run each on different machines. In 256 MB it ran at 85,000 and 89,000.

Merges and scans are still not charged to the budget, and do not wait for it. So these margins are measured, for 10 million rows, and not proved.

**Test.** `every_arena_returns_freed_blocks_at_once_only_while_memory_is_short`. Only the benchmark shows the whole.
