# Clients within the limits used up a node's open files

**Found by** independent tests by models: of the store, and of stress.

**How it showed.** With a limit of 1,024 files and no client over a stated limit, the node exited with "cannot write the log: Too many open
files". Once it was 160 runs beside a full port, and once 198 snapshots. In a third case, 200 write checkpoints waited for a stalled Postgres,
took the last sockets, and both probes answered 429 for 20 s.

**Cause.** A fixed 256 files were set aside for everything but clients. The store alone may hold 768, a copy opens each again, and the meter of
threads holds one for each thread. One count covered all sockets, so any slow request could take the probes' margin.

**Designs.**

| Design | Outcome |
| --- | --- |
| Set aside the sum of every part's worst case | Over 2,000, which leaves no stream at a limit of 1,024. |
| Refuse a socket whose descriptor's number is high, since the kernel gives the lowest | As runs are replaced, sockets take their numbers. It comes to a fixed reserve again. |
| A counter in each part | Misses the next part that opens files, which is how this began. |
| **Count `/proc/self/fd`** | Chosen: `server/src/descriptors.rs`. |

**Fix.** Clients get what is left after twice the other files and 64 more. If the others then grow into half of that room, streams are ended as
`out_of_files`. Waiting write checkpoints share the streams' places and half of the margin, and get 429 beyond that.

A first version had one limit for streams and sockets. When the other files grew a little, it fell below the sockets that were open, and the
probes were refused again. Short requests now have a looser one.

**Cost.** A node with a low limit and a large store takes fewer streams than before. Counting takes up to 2% of a core, and only while clients
leave under 8,192 descriptors.

An independent test of this fix, by a model, once saw 154 of 650 streams ended under bursts of short connections, at a limit of 1,024. It suspected
that passing sockets were counted as other files. 30,000 short connections did not repeat that. New threads, each with a file for its meter, would
also explain it.

**Tests.** `operating/open_files.rs`.
