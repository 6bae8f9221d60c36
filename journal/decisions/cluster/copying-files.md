# Copying a node as files, and resuming

## The problem

A copy was one compressed stream, tied to one connection, and fetched one piece at a time. A new replica took 34 s under load, and a
cut began it again. The receiver also gave up its own data before the first byte was stored.

## Options for resuming

| Option | Why not |
| --- | --- |
| An offset into the stream | Holds only while the sender keeps that very export. A restart at either end loses it. |
| A checksum of each file in the listing | The sender reads everything twice, even for a copy that is never cut: 24 s more for 3 GB at 125 MiB/s. |
| Trust a file's name and length | Each node compacts alone, so one name means different bytes on two nodes, and a staged file may be torn. |
| **A checksum of each piece that the receiver already has** | Chosen. |

The receiver hashes what it finds in its staging directory, and the sender answers "same" or sends the piece. A fresh copy hashes
nothing. Nothing describes the staged files, so there is no order of syncs to get wrong. The cost is that both ends read what was
already copied, which gains nothing if the sender's disk is the limit. So the sender also keeps an export for two minutes, and after a
mere cut the receiver goes on from memory.

A sender that falls silent is waited for as long as the copy has run so far, since that is what starting again from another would
cost. Replicas used to break ties between feeders at random, which would have sent a restarted one to a peer with other files. They
now use a hash of the two names.

Eight pieces of 2 MiB are in flight, and a file is synced every 64 MiB while the next pieces arrive. Compression is gone, as the files
are compressed already. The store takes its staged directory by a rename. The row index is rewritten once from its staged runs, which
checks every block and spared us a rename between directories.

## Measured

One voter with a store of 2.8 GB (1.5 million rows that do not compress, in 100,000 buckets), TLS, loopback, and no writes. Both nodes shared
one disk, on a 32-core machine whose load from other work was about 80.

| | Seconds |
| --- | --- |
| From a new replica's start until it is ready, three runs | 17.1, 8.8, 14.4 |
| `cat` of the same files into one, and an fsync, once | 9.8 |
| Killed at 2.0 GB and started again; it wrote 0.83 GB | 6.9 |

With the store of sorted runs and half the rows (1.3 GB), at a load of about 85, a new replica was ready after 7.3, 4.1 and 4.1 s, where `cat`
took 1.8 s. Killed at 0.82 GB, it wrote 0.49 GB more and was ready after 3.1 s.
