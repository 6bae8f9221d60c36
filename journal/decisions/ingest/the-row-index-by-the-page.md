# The row index by the page, and in segments

## The problem

A voter read every filter and fence of its row index at the start, and kept them outside any limit: 1.2 to 3.7 bytes a row, which at a billion rows is
10 s or more of a default cloud disk. A merge of the oldest run wrote the whole index as one file, beside the old one, and so did each day's purge.

## Paging

We had written that paging [needs a new format](busy-records-in-a-large-index.md#filters-and-fences). That was wrong. Release 0.3 reads a trailer up to the size
that the manifest gives, and ignores both what follows and the manifest's unknown fields. So the store's [outline](../store/indexes-by-the-page.md) fits behind the trailer, and its code
moved to the disk crate for both to use.

| Option | Outcome |
| --- | --- |
| A filter for each page of fences | One page for a lookup in place of two. But every run costs a search before its filter can be asked, and old files need a path of their own. Not built. |
| **The old filter and fences, cut into pages** | One function makes the outline, for a new file or at the opening of an old one. |

Blocks of 8 kB and halved filters in the newer runs are gone. They saved memory that now has a bound anyway, and halved filters on the 160 runs of a first copy would have
matched an absent key five times over.

## Merging

The store cuts the front off its files as a merge passes, and its root records each cut. The row index needs no cuts, because the newest value wins: **the new run goes under its inputs.**
They hide it with the same values, so every step leaves a plain list of runs. Release 0.3 can read that list, and a crash needs no recovery.

An input's segment goes once the merge has passed it, and no older input still has any of its keys. Without the second condition, a removal could go before the value that it hides.
With that condition taken out, `a_merge_that_stops_after_any_step_loses_nothing_revives_nothing_and_takes_little_room` fails.

A segment of the oldest input with no key above it is handed on unread. So a purge after one change writes one segment of 256 MB and its small neighbours. An erasure still rewrites
all, since it proves its work by the files' names.

A filter's size must be known before its keys, and a segment between two kept ones may have ten. A filter can be halved by joining neighbouring words, so it is made for a full segment and then shrunk.

## The floor

Keys are hashes, so a table with a few hundred changes a day has some in each of its segments, and is rewritten daily. Only idle tables, and the old part of those with rising integer keys, are spared.
A merge that a restart cuts short starts again. A node also scrubs its whole row index after each start, in the background.

## Measured

A cold voter served 2.1, 2.4 and 2.2 s after `kill -9`, with 10, 40 and 150 million rows of [the grown load](../../measurements/the-grown-load.md). We have no run of the old build beside those.
The price of loading lazily probably shows there too: an insert of a million rows just after such a start delayed others by 19 s at the largest size.

Files that fd7b372's code wrote are kept as a test. That code also opened, scrubbed and read an index of the new kind, with many segments to a run.
