# Where the list of devices and the revocations live

Support could not tell which tablets were behind, or cut off a stolen one. The two needs look alike and are opposites. The
list is large (a million devices), changes all the time, may lag and may lose a little. Revocations are few, must arrive
within 2 s, and must never be lost. So they are kept apart. Neither may slow the wave.

## The list

| Option | Cost at a million devices | Verdict |
| --- | --- | --- |
| Rows in an internal bucket, through the log | An estimate from the measured costs of a change: 16 µs on the leader and 6 on each of 20 nodes, so 130 µs for each contact, a tenth of what serving that tablet costs. A million more rows in every store and row index. | Copies, the archive and `erase` would come free. But every replica pays for what only support reads. Not built. |
| Each node keeps its own, and a query asks all | Nothing | A replica that the autoscaler removes takes its devices with it, and those that are away are the ones that matter. |
| SQLite on each voter | Saving 100,000 sightings, sorted, in one transaction: 2.3 s and 399 MB written, in a file of 228 MB (from Python, three runs, busy machine). | Random keys dirty a page for each contact, on disks of 3,000 IOPS. |
| **One sorted, compressed file on each voter, rewritten whole** | The same: 1.0 to 1.3 s and 65 MB written. It loads in 0.15 s, finds a user in under 1 ms (10 to 37 with 100,000 unsaved), and scans all in 0.35 s (`cargo bench -p bucketsync-devices`, the same machine). | Chosen. Its writes are sequential, and it waits 100 times as long as the last save took. |

The hot path pays one clock read for each checkpoint, and a copy of `app_metadata` for each connection. The node's registry of
streams already remembered ended ones for `explain`, so reporting is a cursor over that, on the control runtime. It
takes 100 a second. At first it stopped only while the node was overloaded. On a fleet of twenty, each voter then spent 0.03 cores on
the list at the wave's peak, and voters are the nodes with the least to spare. So reports now wait for a wave to pass, for up to two minutes.

My first rule for merging was "the later contact stands". It is wrong: a node may notice a dead socket a minute after the
tablet has moved to another node, and its report then hid the live connection. "The later connection stands" is wrong too: a
second tab that came and went hid the first for ever. The rule in `Device::merge` handles both.

## Revocations

| Option | Verdict |
| --- | --- |
| A row in a bucket, like write checkpoints | It takes effect only at a checkpoint. There is none inside a huge transaction, or if the source vanished in the middle of one. |
| A file on each node, spread by calls | The read barrier would not cover it, so a node back from a partition could serve a revoked device. |
| **An event in the log that takes effect at once** | Chosen. The barrier, copies and the archive all carry it. |

A restore may roll back the nodes, the source or both, each to its own time. So the list is a last-writer-wins map, an undo is
an entry and not a deletion, and the copies in the log and in the source's record are merged at each connect. When the map is
full the oldest undos go, which can at worst bring a revocation back.

A revoked device is not refused. An SDK that gets 401 or 403 keeps its rows and tries again. Only a checkpoint that lacks a
bucket deletes rows, so it gets an ordinary session that asks for nothing, with its write checkpoints: without those, a client
that had written would never apply the checkpoint. I considered a made-up checkpoint with the highest write checkpoint, which
needs no session. The client would keep that number after an undo, and then show checkpoints that lack its own writes.

An undo trusts the old tokens again. Keeping the cut-off would be safer by a little, but then a mistyped user id could
not be undone for an app whose tokens last a day.
