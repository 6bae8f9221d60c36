# No replay was proven on MySQL or MongoDB

After a restore, a tablet that was ahead of the archive downloaded all of its buckets. On Postgres it keeps those that the lost stretch did not touch, because
[markers prove the replay](../../decisions/archive/an-archive-in-object-storage.md#what-a-tablet-from-the-lost-stretch-may-keep).

## MongoDB

Its markers are in the oplog. But the connector makes one transaction of whatever a batch has, so a backlog has other bounds than the live stream had. The replay noted
its sum only between transactions, and so never at a lost checkpoint's position.

The position was never part of the proof. Equal sums mean ops in the same buckets, wherever they are reached, and the position only says where to look. So on a source that may
draw other bounds, the replay notes its sum before each change, and a marker searches the transaction that has its position.

Without post-images, updated documents are looked up at the end of a batch, once each. So a backlog's ops also come in another order, and there are fewer. An
earlier leader's marker now begins a transaction, which gives the same ops if no write came between a checkpoint and its marker. Cutting at every marker would
have cost a lagging leader a lookup for each.

## MySQL

Its markers never reach the server, since a login may only be able to read.

| Option | Verdict |
| --- | --- |
| Write each marker to the record's table, and read it from the binlog | Write checkpoints would wait for a semisynchronous replica, and for a backup's lock. |
| Put the last marker in the record | Every other field's compare-and-set would lose a race 67 times a second. |
| **Put it in a second row, in the background** | Built. A cold start logs what it finds there, and watches for that sum. |

Only the last marker is kept, so one op that the replay lacks spoils the proof for the whole stretch, where Postgres keeps it for the checkpoints before that op.

## What is left

- **MySQL with no table.** Nothing but the tablets outlives the disks. Trusting the replay without a proof gave wrong rows in the model.
- **A busy MongoDB with no post-images,** and rows that MySQL fetches by key. Their ops depend on timing. Markers that list the buckets, in place of a sum, would cover them, for a few
  bytes an op.
