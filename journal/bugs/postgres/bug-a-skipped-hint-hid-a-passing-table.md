# A skipped hint hid a passing table

The project had [foreseen it](../schema-changes/bug-table-passes-during-vacuum.md). A model reproduced it with the probe against a real Postgres, though not with a tablet.

- **Showed:** Tables came and went between two probes, and the catalog's version stayed the same. A checkpoint from their lifetime could then lack them.
- **Cause:** The probe counts dead index entries, after a scan has marked those that can be removed. A plain scan lets go of each index page, and Postgres's `_bt_killitems` marks nothing if the page was written meanwhile.
  Temporary objects write the same page. Another session could later mark as many entries as the passing tables added.
- **Fix:** The scan selects no column, and so is index-only. That kind keeps its page pinned, and marks it whatever is written.
- **Test:** `a_write_to_the_index_during_our_scan_hides_no_passing_table` failed before, in its 26th round of 60.

| Option | Outcome |
| --- | --- |
| The plain scan | It left entries unmarked in 59 tries of 100, beside a writer on Postgres 18 |
| Scan until two counts agree | By reasoning, a steady writer spoils both |
| Distrust the count after any write to the catalog | By reasoning, an app with temporary tables would hold its readers for good |
| **An index-only scan** | 0 of 100 |

Our first test passed with no fix. Its writer ended before the next probe, and that is a new version by itself.

We also feared a session whose idea of the horizon is out of date. We tried to make one with a long transaction and a dropped slot, but its scan still marked the entry.
