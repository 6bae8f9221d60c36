# A deflate encoder of our own

## The problem

The plan was to compress each line once and share it. That works for a region's bucket. But about 40 of a Fieldline
tablet's 42 buckets are work orders of five rows, each read by six tablets that are spread over twenty nodes. On one
node nearly every such line has one reader, so it is compressed for that reader alone.

The goal of 30 times PowerSync Service's rows per CPU second leaves 0.87 µs for a row. The first writer, on zlib-rs
at level 2, took 3.6 µs for encoding and compression alone.

## What was tried

20,000 rows like Fieldline's, 491 bytes each as NDJSON, in pieces of 160 rows that stand alone. Thread CPU time, best
of 25, on one core of a 32-core AMD EPYC virtual machine with a load average of 22. Compression only:

| Encoder | ns a row | Bytes a row | |
| --- | --- | --- | --- |
| zlib-rs, level 1 | 1,818 | 184.5 | Fixed Huffman codes: a third more to download. |
| zlib-rs, level 2 | 3,078 | 139.5 | The first choice. |
| zlib-rs, level 6 | 6,589 | 131.4 | |
| libdeflate, level 1 | 2,105 | 139.1 | It only writes whole streams, and our pieces must not be final. |
| zstd, level 1 | 1,055 | 126.5 | Best, and used when offered. Node does not offer it. |
| **Ours** | **1,114** | **138.7** | 1,335 with encoding and CRC, less 221 for encoding alone. |

ISA-L was not measured: it needs an assembler to build, and the build should need only Rust and a C compiler.

Ours is safe Rust in `crates/wire/src/deflate`. It sees its whole input, so it has no window to slide. It keeps one
candidate for each hash and no chains, and has 16 kB to clear between pieces.

| Variation | Result |
| --- | --- |
| Shortest match of 5, 6, 7, 8 bytes | 142.6, **138.7**, 141.9, 149.2 bytes a row. The guess was 5. |
| Measuring a match's first 32 bytes with no branch | No gain in three alternating runs (2,161 against 2,042 ns, and 2,169 against 2,111; the third differed by as much as zstd did beside it). Removed. The time is in the branch that asks whether there is a match at all. |
| Reusing one Huffman code across pieces, which would save a pass | Not built. A piece's size would depend on other users' rows, and a simulation would no longer repeat. |

Small pieces cost more, since each needs its own code: 4 rows a piece took 2.9 µs a row and 223 bytes (zlib-rs: 8.9 µs).
So adjacent private lines are compressed together, and a piece under 1 kB, which is most live updates, goes out stored.

## Escaping

Row data is JSON inside a JSON string, with a quote every ten bytes or so. Looking each byte up in a table, with no
branch, seemed the fast way: 472 ns a row for the whole line. Building a bit mask of the quotes in 64 bytes, and then
doing one fixed-size copy for each, took 232. The first ran at a load average of 37 and the second at 23, but BSON,
which escapes nothing, moved only from 107 to 99 between them.

## Where it ended

A wave of 2,000 tablets and 608,000 rows, on a node with two cores. All seven ran at the same time, once, at a load
average of 90, so differences under about a third are noise. Server CPU includes ingest.

| Transport | CPU seconds | Against NDJSON | MB sent |
| --- | --- | --- | --- |
| NDJSON | 2.17 | 1.00 | 308 |
| NDJSON, gzip | 2.63 | 1.21 | 86 |
| NDJSON, zstd | 3.07 | 1.41 | 78 |
| BSON | 2.57 | 1.18 | 302 |
| BSON, gzip | 3.18 | 1.47 | 93 |
| BSON, zstd | 2.32 | 1.07 | 83 |
| WebSocket | 2.88 | 1.33 | 301 |

That is about 230,000 rows a CPU second with gzip, six times PowerSync Service's 38,000 and not thirty. Deflate alone
is still over the 0.87 µs, and it is now only a third of a fresh tablet's profile. The rest is spread thinly over
opening the session and reading some 45 small pages. Thirty times is within reach only where lines are shared.

The risk of an own encoder is a stream that some decoder rejects. It is tested against zlib-rs at every length up to
600, at the edges of the window and of a block, and on random mixes of new bytes and copies.

## Later changes, each measured alone

420 rows like Fieldline's in 42 lines of BSON, as one piece. Best of 100, in three rounds in turn; the first round was disturbed.

| Commit | ns a row | Bytes a row |
| --- | --- | --- |
| Before "Look for repeats only where words start" | 729, 728, 747 | 154.8 |
| That commit | 767, 613, 622 | 151.3 |
| 5e751ae, after a list of word starts was tried in place of the bitmap and dropped | 634, 609, 624 | 151.3 |

So it gained 16% in time and 2% in size, and stays.

Two other commits of that time were measured on a quiet 32-core machine, with one node and 3,000 tablets, in turn:

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| "Allocate less for each line of a download" and "Size a line's list of ops once", together | A wave's CPU seconds, six runs | 6.59 (6.07–6.87) | 6.64 (5.49–7.21) |
| "Use one library for all cryptography, and the cheapest TLS suite" | Reconnects for each CPU second, five runs | 713 (593–1,204) | 822 (620–1,351) |

Neither shows a gain beyond the noise. The second also removed two libraries, which is reason enough. The first pair has not earned its
buffers by this measure.

In a profile of a wave since, finding matches is 12% of the serving threads and writing the codes 6%: 0.6 µs a row, as above. Encoding the
lines is under 1%. No part of making a line is left that would repay a rewrite.
