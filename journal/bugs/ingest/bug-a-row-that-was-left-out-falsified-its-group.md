# A row that was left out made totals and first rows wrong

**Found by** a tester of 0.5.0. With 4,000 bytes under `max(body)`, `count(*)` was 2 where Postgres had 3. Beside a post of 16 MiB, an older one was served as the latest. On MongoDB an absent field did the same.

**Cause.** A row that failed joined no group, and the group was published without it.

**Fix.** Such a row leaves a *sign*, a draft with no data, as a denial's row already did.

- If its rank is known, the sign is a member of its group. It takes its place among the first, and is never sent.
- Otherwise it is a *gap*. It follows its query's joins like any draft, and the buckets that it reaches are held. So the hold moves with a parent, and covers the whole query only if the bucket's own parameter failed.

The state lists 100 such rows for each table, with their buckets. Later rows add their buckets to one set, which is worked out again by a copy once the listed rows are mended.

| Option | Why not |
| --- | --- |
| Hold the whole query | One user's long comment would stop every tablet. |
| Send the count, and NULL for the `max` | That is a wrong value too. |
| Send no row of totals | The manual says that a missing row is a count of 0. |

**Cost.** Tablets wait where they used to get wrong totals. `status` names the row.

**Tests.** `gaps::` in `crates/ingest/core/tests/postgres`.
