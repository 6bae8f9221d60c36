# An urgent bucket overwrote the last query's row in the stock SDK, for good

**Found by** a tester of 0.5.0, in a random run of the stock SDK against Postgres's rows.

**How it showed.** `list`, with priority 1, gave a job's title, and the later `details` gave its body too. Ann had the job from `details`, and joined its crew while offline. Her app then had a NULL body until
the row next changed. Checksums matched. Our own test tablets ignore partial checkpoints, so no test could see it.

**Cause.** We rely on a client showing the copy with the highest op id. The source of the SDK's core confirms that a partial checkpoint picks only among the urgent buckets, and that the full one then
looks only at rows with ops that have not been applied. The later query's copy had been applied long before.

**Options.**

| Option | Against |
| --- | --- |
| Warn at the deploy | A subscription can override any priority. |
| No partial line whenever a tablet gains an urgent bucket | Every app that subscribes with a high priority would lose that. |
| No partial line only in the round that brings the bucket | The client may be cut off, or have uploads pending, and apply the bucket at a later partial line. |
| **No partial line while the tablet has rows of a later rival at a less urgent priority** | Such tablets get priorities only in their first sync. |

**Fix.** `Rivals::allow_partial` is the last option. The answer is also part of the key under which tablets share a live update's lines.

**Cost.** For those tablets, priority 0 no longer passes pending uploads. A config with no rival queries pays nothing.

**Left wrong.** A device that shows the earlier query's columns keeps them until the row changes, or until the app clears its database.

**Test.** `no_partial_checkpoint_would_hide_a_later_querys_row_that_the_tablet_has`. It failed before.

**A tester of this fix** found two gaps. We had assumed that one definition's buckets have one priority, and that two wildcards overlap only if one matches the other's text. Both are closed, and tested by
`rivals_are_found_within_one_definition_and_between_crossing_wildcards`.
