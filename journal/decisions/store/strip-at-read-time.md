# Leave garbage out when reading, not only when compacting

## The problem

The first design stripped superseded ops in storage and sent whatever storage held. Its download amplification is
then a function of how recently compaction ran. The target was 1.3 times the net change at any moment, for a night's
catch-up too. That second half is the hard one: under a Zipf skew, the garbage sits in the recent end of a bucket, so
a bucket that is 20% garbage overall can be 90% garbage over the stretch that a returning tablet reads. Meeting the
target by rewriting would mean rewriting nearly every busy bucket every few seconds, on every node.

## Options

| Option | Download | Cost | Outcome |
| --- | --- | --- | --- |
| Classic: MOVE for each superseded op, CLEAR for a dead prefix | see `baseline.md` | least code | Built, tagged `baseline`, removed |
| Strip in storage only | Depends on the last compaction | Rewrites in step with writes | Rejected on paper, above |
| One global bitmap of live op ids | Exact, but only for the newest checkpoint | About 25 MB, one more thing to persist, and a copy of it for each slow reader's checkpoint | Rejected on paper |
| Strip at read time, against a dead set that moves only at flushes | Up to twice the net change on a small hot bucket | Two horizons for each reader | Dropped while designing the tag |
| **Strip at read time, exactly at the reader's checkpoint** | The net change | The reader scans directories twice | Chosen |

Each op names the op that it replaces. Everything that kills an op in (x, T] is itself in (x, T], so a reader can work
out its dead set from the stretch that it was going to read anyway. For the usual bucket that is a few pages, loaded
once. For a long stretch, the readers of a bucket share one roaring bitmap of its sealed pages, and each adds the
last few seconds itself.

## What it bought

`bucketsync-drill downloads`, 20,000 live rows behind one that never changes, 50 changes for each. Bytes are against a
bucket that only ever held one PUT a row.

| Bucket | Uncompacted | Compacted | Folded |
| --- | --- | --- | --- |
| Update-heavy | 1.000 | 1.000 | 1.000 |
| Delete-heavy | 1.012 | 1.012 | 1.012 |

The 1.2% is not garbage: the surviving rows have longer ids than the first ones.

It also made the rules simpler. A reader's horizon is always its own checkpoint, so "the tag never claims more than
the horizon of what was sent" needs no bookkeeping, and the fold need not know how far other nodes have stripped.
"No useless REMOVEs" became one comparison: a REMOVE names the PUT that brought its row in, and is left out if that
came after the position where the reader began. And compaction's thresholds became a pure trade of disk against
rewriting, so they could be lazy: half of the live bytes.

## Sharing lines without invalidating them

An exact selection seemed to rule out encoding a page once, since any kill changes the page's line. The answer was to
key the cache by the ids in the line instead of by the page. No entry can be stale, nothing invalidates one, and
readers at nearby checkpoints still agree on most lines. With 200 tablets on a 200,000-row bucket under 2,000 changes/s,
86% of lines came from the cache.

## Wrong guesses

- **"A reader only ever meets pages that are at least as compacted as those it scanned."** True of compaction, false
  once a peer's copy replaces the store under a live reader. The dead set held no kills below the old horizon, the new
  pages still held their victims, and the reader sent a dead PUT while skipping its REMOVE. The checksum matched. The
  property test found it in its 23rd case, through the live-row count. A dead set now remembers the horizon that it
  assumed, and is rebuilt when the pages are behind it.
- **Cutting the tail into lines by op count.** 1,024 unflushed rows of 4 kB made a line of 4 MB, which each stalled reader
  held. It also made the test for tags pass without tags, because the whole bucket fitted in one line.
- **Checksums that telescope.** Clients accept any numbers, so an op's checksum could be f(id) - f(previous id), and a
  marker would need no sum: half the size. It was rejected because a lost page would then add up perfectly.
