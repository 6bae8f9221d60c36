# The backlog fills its reader's disk

**How it showed.** A voter with 177 MB of data on a disk of 295 MB was away while every row was rewritten. On its return it died with no space left for
its log. Release 0.3 got through, by deleting its data and taking a copy.

**Cause.** The [backlog](../../decisions/cluster/a-backlog-behind-the-log.md) weighed the sender's disk and the bytes on the wire, but not the receiver's disk. Catching up
needs room that a copy does not: a log of up to three quarters of the data, and the old versions of the rows until merges free them.

| Option | Outcome |
| --- | --- |
| Stop when the disk is nearly full | A flush writes up to 96 MB between two looks, so the margin would have to be nearly as large as the estimate. |
| Ask for a fixed share of the data to be free | A store of 120 GB would take a whole copy after two minutes away. |
| **Estimate from what was missed** | Chosen. The peer reports its log's size, and the missed share of its entries gives the bytes. |

The estimate takes all entries to be of one size. A node that has missed no more than it would keep of its own log always catches up. Read replicas had the same
fault, and go by the same rule. The test is `nodes_without_room_for_the_backlog_take_a_copy`.
