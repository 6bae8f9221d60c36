# The row index

## The problem

Postgres does not say which buckets a row was in, so every change is a random read and a random write, on every voter.
The aims were 120,000 changes/s, a first copy of 300,000 rows/s, and 5 million rows in one transaction in under 512 MB.

This is the first version, on fjall. [An index made for the job](an-index-made-for-the-job.md) has since replaced the
storage under it; the design and the lessons about memory still hold.

All runs here were on a shared 32-core machine at a load average of 60 to 215. Times vary by a factor of two, so CPU
seconds and memory are the figures to trust.

## The design

A record lists a row's live ops without their data. Workers read it ahead of the one thread that numbers ops, and an
overlay of recent writes tells that thread whether a read still holds. The same rule covers a change of columns or
config: a worker's result is a guess, and a wrong one is redone in order. Nothing ever has to drain the pipeline.

Only large values of large rows are kept, for updates that leave them out. Keeping whole rows would have put each row in
the log twice. No size rule can be right, since a 50-byte value stays out of line after its row shrinks. So a miss costs
one copy of the table, after which it keeps everything.

## Speed

Fieldline at 30,000 tablets (2.27 million rows), on one node:

| Step | First copy, CPU s | Of which workers |
| --- | --- | --- |
| As first written | 18.3 to 24.9 in four runs | 8.2 to 11.0 |
| No reads when the table has no records; each entry's keys sorted | 17.6 | 5.6 |

Bloom filters, probed for keys that could not exist, had been the top of the profile. With three voters and Postgres on
the machine, at a load of about 100, the benchmark then gave 312,000 rows/s and 107,500 changes/s. With ingest alone, a
new leader published in 60 to 90 ms, and a write checkpoint on an idle source took 1.1 to 1.2 ms at the median.

## Memory

One transaction of 5 million rows, peak resident memory in MB:

| Step | Ingest alone: insert | Then TRUNCATE | Whole node: insert |
| --- | --- | --- | --- |
| As first written | 545 | 1,105 | 850 |
| Chunks of 1,024 messages, 16 MB memtables, scans that hold no snapshot | 401 | 629 | 470 to 486 in three runs |

Between the whole node's two figures, its allocator also stopped using huge pages.

The guess was that queues held the memory. A counting allocator then found only 42 to 127 MB alive during the insert; the
rest was freed memory that mimalloc had yet to return. At 1.5 million rows, turning off huge pages took the peak from 345
to 222 MB, and also purging after 100 ms took it to 153. The TRUNCATE was different: a fjall iterator keeps its snapshot
open, and with it every memtable written meanwhile. Of what is left there, 128 MB is the block cache filling.

## Built, measured and left out: a hash map in front of fjall

At full size the memtable's skip list was the leader's largest cost. We gathered changes in a hash map, and wrote them to
fjall in sorted runs from another thread.

| | Without | With |
| --- | --- | --- |
| Node CPU for 1.5 million changes, two runs each | 32.5 s, 30.7 s | 26.8 s, 25.6 s |
| Peak memory, 5 million rows | 470 MB | 661 MB; 620 with smaller runs; 469 if mimalloc also purges after 100 ms |

That is 17% less CPU, for a third more memory unless the allocator is tuned as well. The runs with it also went faster,
which by itself leaves more freed memory waiting. It was left out because it broke the memory aim as the binary stands.

## Two traps in fjall

- An import used `clear` and then loaded tables. fjall replays a `clear` from its journal when it reopens, so a voter that
  was filled from a peer lost its index at its next restart. A test that reopened after importing found it. An import
  now fills a new directory.
- A journal is let go only when it is full, so on a quiet node a deleted value could stay in it for ever. A purge pads it.
