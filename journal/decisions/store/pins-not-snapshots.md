# Keep a slow reader's rows by pinning its buckets

## The problem

A tablet that reads more slowly than its bucket is written must still finish. If compaction keeps passing its
checkpoint, it keeps moving to a newer one and never completes. `without_pins_it_never_does` in `crates/drill` shows
exactly that: 40 compactions, no completion.

## Options

None of the losers was built. The numbers are arithmetic at 25,000 changes of 400 bytes a second.

| Option | A ten-minute download costs | Why not |
| --- | --- | --- |
| A snapshot of the bucket's pages, holding their files open | Every segment that holds one of its pages, so up to a second copy of the store | The reader also keeps scanning 20 million dead ops after a rewrite has removed them. |
| One horizon for the node, at its oldest reader | 6 GB of garbage, in buckets that the reader never asked for | One tablet on a bad link sets the disk use of the node. |
| **A horizon for each bucket, at the oldest of its own readers** | Ten minutes of garbage in that tablet's 40 buckets | Chosen |

The list of a bucket's followers already existed, to wake them. A pin is two atomics on the follower, which the
compactor reads when it plans a job. A reader holds no pages and no files between lines.

Safety does not rest on the pin. A reader compares each view's horizon with its checkpoint, so a pin can be dropped at
any time: after 30 s without progress, or by a bug. That split is what lets the two be tested apart.

## Details that mattered

- The pin is set under the same read lock as the heads are read, and horizons never pass the last flushed checkpoint.
  So there is no window in which a job fixes a horizon past a reader that it has not seen.
- The fold needs a pin too, or it resets a three-days-away tablet in the middle of its catch-up. The first version pinned
  at the bucket's previous op, which for a quiet bucket is days old, so any live round could veto a fold. A session that
  has completed a checkpoint pins at that checkpoint instead.
- A session learns which of its buckets changed from one 64-bit mask, a bit for each 64th of all names. A queue of
  bucket ids would grow while a tablet stalls, and a bitset by position would need renumbering at each grant.
- A long download gives way to a revocation or a more urgent bucket, but at most 16 times. Unlimited interruptions
  bring the first problem back by another road.
