# New replicas pass a copy on

## The problem

Seventeen new replicas took 40 to 132 s. Each ranked its sources as it ranks feeders, chose the first, and asked that same
one again every half second while it was busy with four others. So they came in waves, while most nodes sent nothing.

## Options

The floor is one store over one disk's speed, 125 MiB/s on a default cloud volume.

| Option | Time for 17 from two followers, in floors |
| --- | --- |
| Any node with room, four at a time | 2, if a two-core sender can do 500 MB/s. Not built. |
| No limit on a sender | Over 2: each would have to send 1 GB/s. Not built. |
| Pieces from many senders | Not possible. Compaction is local, so no two nodes have the same files. |
| **A receiver passes its pieces on, two at a time** | 1, plus a piece for each level. Chosen. |

A relay offers the very listing that it was offered, and answers for a piece once that is in place. Its files are read from
the page cache, and stay open after they are imported. A later download on the relay writes over them, so it first closes
the relay. A receiver whose relay fails goes next to a node with the whole data, or two relays could try each other for ever.
What it had staged is kept, and compared by checksum as after any cut.

The leader sends no copy to a replica while any other node could. With relays, there is no need.

## Measured

Twelve replicas started together beside three voters and two replicas, with a store of 800 MB in memory and 10,000 changes a
second, on one 32-core machine at a load average of 136. They were ready after 24 to 36 s, from seven sources, five of them
relays. That machine had no spare core, so the run shows the shape of the tree and not its speed.

A replica cannot serve in 15 s at full size on such a disk: 2.4 GB take 19 s to write. That would need it to serve before its
copy is durable.

## On the fleet

The tree alone took 35 to 106 s for seventeen replicas and 3.3 GB each, against a floor of 27. Three things were then changed together, so
none has a figure of its own:

- A download synced each file as it ended, and fetched nothing while the sync before that ran. After each large file the disk therefore
  stood idle until the next 64 MB had come. Syncs now follow one another, and the network may run 256 MB ahead of them.
- A replica that was turned away surveyed again, and could choose the same full source. It now tries its other sources first.
- [Peers' TLS](feeding-in-batches.md#measured) is read and written in larger pieces.

In one run after that, with 3.55 GB each and no load, eleven took 28 to 33 s and the other six 43 to 58. **Those six miss the floor,** and their
logs show no wait for their own disks. We did not profile them, and a slow relay holds up all below it.

On one machine, 43% of a receiver's CPU was the first touch of page cache that the virtual machine had not used lately. A replica under load
served 9.1 s after it started, with 1.4 GB to copy, and then 3.1 and 3.3 s when it could reuse the pages of the copy before. Dropping each piece
from the page cache once it is synced should give every copy the shorter time there. It was not built: the new replica would start cold,
relays would read their disks, and a machine whose memory is all its own would gain nothing.
