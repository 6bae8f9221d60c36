# One statement outgrew the leader's memory

Found by a model, in an independent test of large rows and statements. Under a memory limit, the first two killed each leader in turn, since nothing was committed before the kill.

| What | Cause | Fix |
| --- | --- | --- |
| `TRUNCATE` of 20,000 rows with 200 readers each | The loop ignored the answer of `pace`, and sealed 4 million ops at once | It stops when there is no room, and goes on at a later event. The answer is now `#[must_use]`. |
| Tidying 2,000 joined rows of 300 kB after a deploy | The same, for 2,048 rows at a time | The same |
| `DELETE` of rows with 2,000 readers each | A worker read the records of a whole chunk, and so did reading ahead. Both counted keys. | A lookup gives up past 4 MB of wide values, and is tried with a quarter of its keys. A sweep sets wide values aside one by one. |
| A dry run of a join, with 100 tablets of 10,000 parents each | It kept all that the sample reached | It counts that against ingest's part of the budget, and thins the sample until it fits |

Sizing a lookup by the width of the last was tried on another branch. It fails for the first wide lookup after narrow ones, so the limit is now inside the lookup.
The price is a few lookups that are thrown away. For the dry run, a refusal would have been simpler, but its figures are estimates from a sample anyway. It refuses only if one tablet does not fit.

That branch also mended a cache of busy records that grows and shrinks with the spare memory. Ours has a fixed size, and neither of its faults.

## Tests

In `bounds`: `a_truncate_of_widely_read_rows…`, `large_joined_rows_are_tidied…` and `a_dry_run_samples_fewer_tablets…`. In the row index:
`reading_ahead_takes_little_memory_however_wide_the_records_are`.
