# A deploy never ended under minimal rows

**Found by** a model, in a test of [the fix for readers](bug-steady-writes-outran-mysqls-fetches.md). Under steady writes with minimal row images, tablets went on, but a deploy stayed pending.

**Cause.** A deploy waits until its tables have no row to fetch. The stream makes such a moment about twice a second. But it sends the withheld changes in the same chunk, and ingest applied
those before it next looked at the deploy.

| Option | Verdict |
| --- | --- |
| Activate with rows still to fetch, and hold their readers | A takeover of buckets is judged by the records, which those rows lack. |
| Pause the stream at that moment, if a config is pending | Tried. The config became active, but the deploy did not end: its last step waits for such a moment too. |
| **Always pause there, until the next event** | Chosen. That is at the latest the commit of the checkpoint which has just been sealed. |

Each step of a deploy that needs such a moment now takes the next one. In the test, the config was active three seconds after its copies.

**Test.** `deploys_end_under_steady_minimal_rows_on_mysql`, with a takeover and with new buckets. Each checkpoint must be one commit's state. Without the fix, `deploy` gave up with the first config still active.
