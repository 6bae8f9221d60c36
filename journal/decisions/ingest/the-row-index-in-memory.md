# The row index in memory

## The problem

Flat out at full size, lookups were about 15% of a two-core leader's machine, and over half of that was the kernel: each `pread`
from the page cache is a chain of cache misses that nothing can overlap.

And a leader whose index has left the page cache must never be 5 s behind at 25,000 changes a second. A default cloud disk cannot
give that. With `P` parts to fetch at 3,000 a second, and 19,000 lookups a second spread evenly, the leader is behind by
`P(1 − e^(−n/P)) / 3000 − n / 19000` after `n` lookups. For 1.5 GB that peaks at 8.6 s with parts of 32 kB, and at 6.3 s with
parts large enough for bandwidth to be the limit. The [earlier estimate](a-cheaper-leader.md#a-cold-index) was too low.

## Options

| Option | Outcome |
| --- | --- |
| A smaller record | The index would have to be under 1 GB. Of a record's 60 to 75 bytes, 40 are two UUIDs and a digest, which a REMOVE needs when there is no row to take them from. Only the key's 11 bytes could go. Not built. |
| No record for a row whose key says all | Fieldline has no such table: every bucket comes from another column. Not built. |
| Cluster records by bucket, so that a transaction takes one read | A delete names only the key. Not built. |
| `mmap` | It saves the kernel's share, but is evicted like any page cache, and turns a disk error into a signal. Not built. |
| Blocks of 500 bytes | By the profile 1.7% of the machine, for twice the fences and a 3% larger index. Not built. |
| **Keep the runs' bytes in the process** | Chosen. |

[The first design](an-index-made-for-the-job.md#options) turned down a whole index in memory, since it would take 2 GB on each
voter. This differs in two ways. It is a cache within the budget, and gets half of what that has over 2 GB.
And it starts at 8 million keys, below which the disk refills the page cache in 4 s. So a transaction
of 5 million rows takes no more memory than it did.

It needs no eviction. A run's chunks go when a merge replaces the run, and the new one is read from the page cache, where the
merge has just left it. At first only lookups filled it. A leader that was elected, or finished a merge, during a quiet night would
then have met the morning with an empty cache. So it is now filled in the background, if the whole index fits. If it does
not, whichever chunks are asked for first get the room, and those tend to be the busy ones.

## Measured

7.6 million rows with the threshold lowered, beside the same build with no cache, on a busy machine:

| | Page cache | In memory |
| --- | --- | --- |
| Reads for each change | 0.60 | 0.01 |
| Workers' CPU for a change, µs | 3.23 | 2.51 |

After evicting the index's 540 MB, 6 s at 25,000 changes a second read 3 MB from the disk, against 397 MB for the build that this
work began with. That disk was not throttled.

With no writes, a voter that took over from a killed leader had the whole index in memory within 6 s. On the fleet the leader took
1,959 MB in all.

A cached block is still checked at each lookup. That is where its cache misses now show, and checking a chunk once would save
about 1% of the leader.

## On every voter

At first only the leader filled the cache. We guessed that a follower's index would be in the page cache, except just after a
reboot. That was wrong. On the fleet (two-core voters with 8 GB, disks of 3,000 IOPS and 125 MiB/s, an index of 1.5 GB, 25,000
changes a second) we killed the leader. Commit to tablet then had **a p50 of 2.3 s and a p99 of 8.2 s, against a target of 1.5 s**,
close to what the formula gives. The kernel there reclaims idle page cache, and a follower looks nothing up. The memory for the
cache was set aside on every node all along.

| Option | Outcome |
| --- | --- |
| Followers run the leader's loop | It read flat out, which is the whole disk for 12 s, or a whole core while pages are cached. Not built. |
| Followers touch the files now and then | The kernel still decides what stays. Not built. |
| Fill from the writer's buffers | A merge's inputs must answer until it ends, so the largest would need the index twice: 2.5 GB or more of a 2 GB share. Not built. |
| **Every voter fills it in small steps** | Chosen. |

A step takes at most 32 chunks or 2 ms. The pause after it is 10 ms, or five times the step if that is more. So filling takes at
most a sixth of a core, and 130 MB of fresh pages a second. A step does not wait for the disk: it asks for up to 8 chunks, and a later
step finds them in the page cache. That is at most 800 reads or 32 MB a second, and a slow disk is asked for no more until it has
given those. New runs are noticed within a second. A node keeps its cache when it stops leading.

We measured an index of 12 million rows and 680 MB by itself, once, in the dev profile, on a busy machine whose disk was not throttled.

| | Time | CPU | Read from the disk |
| --- | --- | --- | --- |
| Filling from the page cache | 6 to 7 s | 1.0 s | 0 |
| Filling after an eviction | 25 to 26 s | 2.6 s | 652 MB |
| 25,000 lookups after an eviction, on a follower that has filled its cache | 0.08 s | | 0 |
| The same with an empty cache, as before | 1.06 s | | 389 MB |

## What is left

- The fleet's failover has not been measured with this.
- A voter is partly cold after its start and after a merge of the oldest run. For 1.5 GB that lasts at least 12 s, or 50 s if it
  all comes from the disk. If it takes the lead then, its lookups fetch the rest at the disk's full speed.
- Followers do not fill the cache with an index that does not fit.
- A read replica sets the share aside and never uses it. It can be made a voter while it runs, and the sessions' limit is fixed
  at the start, so giving sessions that memory needs a limit that can shrink.

## The smaller changes

| Change | Gain by itself |
| --- | --- |
| The buffer that was last written out still answers lookups | Reads for each change: 0.76 became 0.65 |
| The buffer grows from 16 to 32 MB with the index | 0.65 became 0.56 to 0.60 |
| Fences are searched by interpolation, and no run allocates | Filters and fences were 3.2% to 4.0% of the leader, and became 1.8% |
| No merges while keys are new and seldom looked up | A first copy of 7.6 million rows wrote 506 bytes a row, against 577, with the log and the store. The index is merged once afterwards. |

The last needed a better count of new keys. With a hundred runs, a third of the keys match some filter falsely, and would have
passed for updates. So keys that cannot exist are probed beside the sample, and the count is scaled by theirs. A merge now picks
its next key from a heap, since it may have 160 inputs.

## One tree for the store and the index?

Both are merge trees, so we asked whether they could share runs, a manifest and merges. They already share what is alike: the
filter, the varints, and the disk crate's durable replacement and pinning. The rest differs where it counts.

| | Row index | Store |
| --- | --- | --- |
| A merge | The newest value wins | Joins a bucket's stretches, strips and folds them, and proves the result |
| A read | The newest run that has the key | Every run that has the bucket |
| Order | By table, for scans | By a group that changes, in 16 lanes |
| A block | 1 kB, searched for one record | 8 to 256 kB, read for a tablet's many buckets |
| Who has it | Voters | Every node |

We did not build a shared tree, but its cost can be bounded. Searching and checking blocks of 1 kB is 2.7% of the leader. The
store's smallest block would make that about 20%. A tree that took block size, order and merge rule as parameters would share
only a manifest of 70 lines and a merge loop of 50, and both formats on disk would need a migration. They stay apart.
