# Naming a write

A write must be stored once. 0.5.0 named an upload by its client id, its place in the queue and a digest of its writes.
That fails in two ways. An upload can grow between attempts, and a backup copies both the id and the counter.

Two cases pull against each other. A write that was **queued in the backup** must have one name on both copies. An equal
write that a copy makes **after the restore** must have a new one. The options were reasoned through, not measured.

| Option | Result |
| --- | --- |
| A random id, saved just before the first attempt | The first plan. Each copy gives the backup's queued write its own id, so the write is stored twice. 0.5.0 got that case right. |
| The time of the device's last sync | Right whenever the restored phone syncs first, since nothing syncs while writes are queued. Wrong if it stays offline. |
| A random mark from a trigger on `ps_crud` | Right in both cases. But the package first gets the database at its first upload. |
| **Marks, and the time of the last sync for older writes** | Chosen. Only copies that have never uploaded, and make the same write from the same sync, are taken for one. |

| For an upload that grows | Result |
| --- | --- |
| The device saves where the upload ends | Does nothing for an upload that 0.5.0 has sent |
| One receipt, and a look-up of each prefix | Built first. It misses a backup that holds the short form when the original sent the long one. Apps that catch an error in each save join all of their offline transactions, so that is not rare. |
| **A receipt for each write** | Chosen. It costs a row for each write. |

A device has seen its own earlier writes, and must say which those are.

| Option | Result |
| --- | --- |
| List each confirmed upload | A queue of n uploads sends n²/2 ids |
| A saved id for the device | A backup copies it |
| **A run: a random name in memory, with the last place that was answered** | Chosen. The list has an entry for each restart since the last sync. |

A run also ends at each sync. So when the office applies a refused write, a device that still shows that write has seen
it, and a device that has taken it back has not.

The guard is `testing/sdk/uploads/seeded.test.ts`. It copies a tenant within one database, so it does not cover the
routing between real shards. Four faults were planted in the package, and four seeds run on each. The seeds caught
constant marks and restamped inserts. They missed a receipt for only the last write, and later writes that were not
noted. `tables.test.ts` has a test for each of those two.
