# Every node applies every write

## The question

It makes a tablet's 40 buckets 40 local reads, and lets any node serve any tablet. The price is that adding nodes does
not spread the writes. If that took over a quarter of a serving node, partial replicas were to be built and compared.

## Measured

A four-core read replica with no tablets, at 25,000 changes/s on the full Fieldline data:

| What | Figure |
| --- | --- |
| CPU | 0.76 to 0.93 cores: 19% to 23% of the node |
| Of which | about 0.4 compaction, 0.2 receiving and applying, and 0.1 to 0.25 flushing |
| CPU of a replica in the wave, for comparison | 1.46 cores in all |
| Disk writes | 86 MB/s. Serving writes nothing. |
| Disk space | 7.0 GB of store and 0.5 GB of log |

So it is under a quarter of the node's CPU, but over half of the CPU that the node uses, and all of its disk writes.
**Partial replicas were not built.** On the first reading the threshold is not crossed, and on the second it is.

## What they would save, on paper

A work order has 6 readers. Spread at random over 17 replicas, a given replica has one of them with probability
1 - (16/17)^6 = 30%. So it could skip 70% of the store's work, about 0.5 cores of 4, and would still receive the whole log.
But a returning tablet would usually land on a node that lacks most of its buckets, and they would be fetched from a peer
during the wave, which is the moment that matters. Avoiding that takes routing by crew, which the stock SDKs cannot do and
a plain load balancer does not.

## At 3 million tablets and 1 TB of live rows

| Part | Grows to | Breaks? |
| --- | --- | --- |
| Connections | 170 replicas, in a tree four deep | No. Each level adds a few milliseconds. |
| Read barriers | At most 500 rounds a second from each replica: 85,000 at the leader | Yes, in a wave. They would have to be relayed through the tree. |
| Ingest, if writes grow tenfold too | 250,000 changes/s | **First.** One slot gives 90,000 to 220,000, and a four-core leader takes 70,000 to 110,000. |
| Row index | 3 billion rows, 170 GB at 55 bytes each | Yes. Each change becomes a random disk read on the leader. |
| Heads in memory | 20 million buckets at 330 bytes, and 8 million page references: 7 GB | No, but a restart takes about 15 s. |
| Store | 1.9 TB a node, past its page cache | A catch-up is about 100 disk reads. Filling a new node takes two hours at 250 MB/s, and starts again if cut. |
| The daily sweep | Rewrites most of the store | It takes hours of the one compaction thread. |

If only the fleet and the data grow, the row index goes first. Partial replicas fix none of the first three.
