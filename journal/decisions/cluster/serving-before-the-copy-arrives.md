# Serving before the copy arrives

## The problem

A new read replica served only once its whole copy had arrived and been scrubbed. That was 39 s at 40 million rows, and would be about half an hour
at a billion. Replicas are added because a wave has begun, so they came after it.

## Where to fetch

Only the last was built.

| Option | Outcome |
| --- | --- |
| Diskless gateways that subscribe to buckets | A second read path. A lost subscription gives stale rows under a matching checksum. |
| Forward tablets to a peer until the copy is there | Adds no capacity, which is the reason for the replica. |
| Fetch in the store's `DataFile::read` | The first plan. But the root, the pins of an export and the row index all read files by other ways. |
| **Sparse files below `File`** | Chosen. A read of a missing 16 kB chunk asks for it and waits. The store needed one new state. |

It also replaced the relay of [copies in a tree](copies-in-a-tree.md). A replica that is filling exports its files like any other node, and the
reads go through to its own source.

## What a timeout means

The first idea was that a read fails after some seconds, with an error that is not damage. But a flush reads the table of groups, applying waits for
flushes, and an error there stops the node. So a read has no time limit of its own. One watcher gives the whole fill up, every read then fails, and the
store stops as `Unfilled` until the next import. Readiness goes earlier, after 3 s, so that tablets move on while a long fill waits out a short cut.

## What to trust after a crash

| Option | Outcome |
| --- | --- |
| A durable map of the chunks | Only of use while the source still has that export, which a peer keeps for two minutes. Kept in a simple form, a length for each file, for sources that last. |
| **Nothing** | Chosen for peers. The store opens empty, and takes a new root. It sends the checksum of each range that it has, and only those that differ travel. |

The second writes over files in place, while a reader of the old root may still hold them open. Another node's `run-7` passes its own CRCs, so
that reader would serve wrong ops. Hence an abandoned fill fails even the reads of chunks that it has, and checks this *after* reading. Runs that
the replica wrote itself are deleted, since their handles have no such check. Each piece also carries a seal over the root's checksum, the file's name
and length, the offset and the bytes.

## Sharing the link

A whole copy keeps 16 MB on its way. At 16 Mbit/s, that would put each tablet's block behind 8 s of others. So short reads have their own connection, and
the background window grows only while round trips stay within 50 ms of the least seen. Reads of over 384 kB are scans (`compact`, `verify`), and go
with the background.

## What we got wrong

- The fault tests first failed because nothing was filling. An empty replica did not copy at all if a peer's log still reached back to the first entry:
  it replayed the whole history. With the backlog, that can be as large as the data. It now copies if that log is over 4 MiB.
- The simulation passed at once, and could have shown little. Its files are smaller than the 16 kB that opening reads from each one's end, so an import
  fetched them whole. It now reads 32 bytes, and its test demands checkpoints that were served during a fill.
- The simulation has one thread, so nothing there can wait for the network. A read on demand goes straight to the peer's export, and fails if the link is
  cut. Only the background pieces cross the simulated network. Waiting reads are left to the tests on real processes.

## Numbers

Release builds on a quiet 32-core machine, alternately, three times each. One voter copied 8 million rows of 128 hex digits, in buckets of 200, which made
a store of 1.37 GB. A replica then started on the same machine, with no load, and one tablet's rows were compared with the source.

| Seconds from the replica's start | fd7b372 | 89a74c69 |
| --- | --- | --- |
| The first verified tablet | 9.47, 7.65, 7.54 | 0.25, 0.23, 0.27 |
| The transfer alone | 4.11, 1.42, 1.49 | 1.97, 1.75, 2.29 |

So a fill moves bytes about a quarter more slowly than a whole copy's best, at 600 to 790 MB/s. That is still five times a default cloud volume.

A debug build on a busy machine, a store of 162 MB and a link of 16 Mbit/s: the first tablet was verified 2 s after the replica started. The link alone needs
81 s for that store.

## Limits

- A change of peers loses what has arrived, since no two nodes have the same files. The replica also lets its tablets go for those seconds.
- The source keeps the files of that root until the fill ends, beside whatever its merges write.
- A source of release 0.3 sends whole copies only.
