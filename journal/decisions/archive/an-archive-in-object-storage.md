# An archive in object storage

## The problem

Losing the voters' disks gave every bucket a new name, so the whole fleet downloaded everything. A backup would not have helped much. A stock client moves
all of its positions at each completion, so one lost second resets every bucket of every tablet that had an update in it.

## What a tablet from the lost stretch may keep

`crates/base/model/tests/replays.rs` tries every short story of commits, repairs, markers, uploads, cut downloads and snapshots of Postgres, under each design.

| Design | Shortest story that breaks it |
| --- | --- |
| Publish only what is archived | No wrong row. But *write, sync* waits for the store, and while that is away nothing is published. Letting go after a timeout brings the lost stretch back. |
| Acknowledge only what is archived, and trust the replay if the slot is at the archive's end and the WAL unbroken | *Repair, sync, lose the disks:* a wrong row, since a repair is in no commit. |
| The same, with repairs noted in Postgres first | *Snapshot Postgres, write, sync, lose the disks, resume the snapshot:* a wrong row. The slot is just where it should be, and replays nothing. One machine with a `file://` archive gets there by the documented steps. |
| The same, if that is ruled out | *Write, sync, lose the disks, write elsewhere:* a needless download. Nothing shows where the old leader stopped reading, so five minutes of outage count as lost. |
| **Acknowledge only what is archived, and prove the replay** | None. |
| That, without holding the slot back | *Write, sync, lose the disks:* everything is downloaded. |
| That, judging a cut download by its position | *Write, cut, lose the disks:* a wrong row. |

The proof: every entry carries the sum of the hashed bucket names of all ops so far. A marker records a checkpoint, its position and that sum. A replay
that has the same sum at that position has put its ops in the same buckets. The ancestry then gets one row with four ids, and a node asks its store whether a bucket
has an op in that range. There is no list of buckets.

I began with the second design, and with a list of all that is in no commit: copies, refetched rows, deploys, truncations that a repair finishes. Any op source
added later would have been a silent hole in that list. With the sum, it only costs downloads. The sum needs no trust in the slot or the server either, so it also
works on a promoted standby that has the slot.

| When a marker is sent | Verdict |
| --- | --- |
| Each second, as a lease: "I publish nothing past this position" | It bounds the stretch, but a snapshot inside the last lease still gives a wrong row, and a burst waits for a renewal. |
| Before each checkpoint | Every checkpoint waits for a commit in Postgres. |
| **Beside each checkpoint, at most every 15 ms** | Built. Nothing waits. A tablet with a later checkpoint than the last marker downloads everything. |

One case was found on paper, and is not in the model. A cold start from a disk may inherit entries that a later leader had replaced. The sums can then agree,
although some of our matching ops lie before the fork. So the touched range starts at the last id that the log knew to be committed.

## The layout

| Question | Chosen | Passed over |
| --- | --- | --- |
| Fencing | Create the next segment only if it is absent | A lease needs clocks. A head object that is swapped doubles the writes, and a folder cannot do it. |
| Files | Chunks of 4 MiB, named by generation and checksum | Whole files need multipart uploads, whose abandoned parts no listing shows and no erasure removes. |
| Who uploads | The leader | A fixed voter would spare a whole upload after an election. But the leader must know the archive's end, and two writers need a second fence. |
| Restoring | The coordinator of a cold start fills itself, as if it had been given a stopped voter's disk | A new kind of start. Recovery's model already covers any such disk. |

"Create only if absent" is not enough once old segments are deleted: a writer that slept finds its number free again. So it lists the log before it deletes. My first
uploader also collected garbage as soon as it had read the head, before its own first segment had fenced the last writer.

## Whose archive it is

A clone of production's database has its record, so staging restores production's archive, and then has its history and a later generation. To the cluster, that is
a failover. Neither the system id nor the timeline helps, since a point-in-time clone and a promoted standby have the same. What is left is the address in the
settings, the start time of Postgres, and whether the archive moves on without us. The price is that a standby region needs one command before it archives again.

My first rule let a cluster at the same address take over any archive that had been quiet for 10 s. Staging in another namespace would have waited for production's
first hiccup, and taken it then. Now the archive must also hold nothing that the claimant lacks.

## Restoring on demand

A chunk is stored as blocks of 64 KiB, each with a hash that is seeded by the chunk's checksum. So one ranged read can be checked against the image. A list
of every block's hash would have been 23 MB for 186 GB, in each image.

A copy from a voter that is still fetching would wait for all of it, and the leader cannot commit alone. So each voter restores by itself. The leader asks the
voters whether any is still fetching before it replaces the image. A lease in the archive would also have done, but staging could then have held up production's erasures.

| Three empty voters, 2 million rows in 311 MB, MinIO on loopback | Until a tablet is served |
| --- | --- |
| Whole, checked, and then copied to the others | 9.7 s, 9.7 s |
| On demand | 3.5 s, 2.8 s |

That is a debug build on a busy machine. An update of 1% of those rows uploaded 2 MB.

## What is left

- Nothing larger was run. At a billion rows and 25,000 changes a second, catching up with Postgres needs most of the row index: 66 GB, or nine minutes of a
  default cloud volume, by arithmetic. Serving the archive's checkpoint meanwhile would serve access that may have been revoked.
- One repair in the lost stretch spoils the sum for every later checkpoint. [Sums for cohorts of definitions](../../bugs/archive/bug-a-bulk-job-defeats-the-archive.md) have since confined that.

Later entries: [who uploads the image](who-uploads-the-image.md), [the time to serve](time-to-serve-after-a-restore.md) and [the simulation](../tests/simulating-disasters.md).
