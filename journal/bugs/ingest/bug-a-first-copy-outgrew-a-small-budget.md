# A first copy outgrew a small budget

**Seen.** With a budget of 256 MB that a cgroup enforced, the kernel killed the node in the first copy of 8 or 10 million rows, in six runs of six. The cause is in no release.

**Cause.** The [cache of busy records](../../decisions/ingest/always-caching-busy-records.md) took in all that the log wrote. A first copy filled its 64 MB within seconds, while the process still had room. Filters, fences and a merge's buffers grew later, and the cache never shrank.

**Wrong guess.** That the larger keys of [key order](../../decisions/ingest/the-row-index-in-key-order.md) were to blame. The build before them grew alike, side by side.

**Fix.** A buffer whose keys are mostly new adds nothing to the cache. And the cache gives memory back above 93% of the budget. That is above the limit at which streams are refused, or a wave would push the whole cache out.

**A second cause,** [since found and fixed](../../decisions/ingest/what-a-bulk-jobs-readers-wait-for.md#memory). The first copy of 10 million rows now ends in 256 MB, with nothing to spare. But a `verify` just after it had the node killed, in 256 and in 384 MB. In 512 MB the process grew by 100 MB as it began to serve,
and by 20 more as its 117 runs were merged. We did not find what takes the first. A merge or a scan takes 256 kB for each run, and `verify` adds a scan.

**Tests.** `an_import_is_not_cached_and_still_replaces_what_is` and `it_gives_memory_back`.
