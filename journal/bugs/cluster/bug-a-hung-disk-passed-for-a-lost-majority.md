# A hung disk passed for a lost majority

**Found by** hanging a read replica's syncs under writes, with `serve_stale_seconds: 300`. It was still ready 44 s behind Postgres, with 256 s to go, beside a healthy
leader. `status` said that it had lost the majority. Without the setting it lets its tablets go after 10 s.

**Cause.** The probe fails in two ways: no read point is confirmed, or the log does not move towards one. Both opened the window. The watchdog closes it
when a committed entry is not applied, and that hid the bug on a voter, which was our first try. A replica applies from memory, and stops pulling once too much is unwritten. So it
has nothing to apply.

| Option | Verdict |
| --- | --- |
| Open no window after the second kind of failure | Under writes, a leader can die between confirming a point and sending its entries. The setting would then fail when it is needed. |
| Ask again before falling out of sync | Delays every node that is cut off, with or without the setting. |
| **Close the window once a later barrier is confirmed, and the log stands still for its 3 s** | Chosen. The node tries those barriers anyway, so there is no new call. |

A node whose log moves keeps its window while it catches up.

**Test.** `a_replica_whose_disk_hangs_does_not_count_as_cut_off`.
