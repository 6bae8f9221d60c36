# A tablet's reads, and deflate with AVX2

## The problem

The targets were twice 0.4.1's cold tablets a second on two cores, and 350 µs for a tablet that is 5 s behind, where it took 600. [The vector deflate](deflate-with-vectors.md) had gained
nothing on the quiet machine, an AMD Zen 3 that has only AVX2. **Neither target is met.** This entry has what was gained, what failed, and what stands in the way.

## Where the time went

A herd of 10,000 cold tablets under 16,700 changes a second, at 60b637a8, on an AMD Zen 5 with AVX-512 at a load average of 50. Each is a share of the replica's CPU, from `perf` with call graphs.

| Part | Cold | 5 s behind |
| --- | --- | --- |
| Reading blocks: system calls, the page cache, the disk | 9 | 5 |
| Finding and following 45 buckets, and the lookups that grant them | 19 | 29 |
| Choosing rows | 6 | under 1 |
| Unpacking and encoding them | 6 | 1 |
| Deflate. Without AVX-512 it takes twice this. | 6 | 4 |
| The TLS handshake and the token | 12 | 29 |
| Sending the response | 4 | 4 |
| The rest of a connection, and scheduling | 13 | 22 |
| Live updates | 6 | |
| Applying the writes | 12 | 3 |

No function had over 4%. The first five lines are what the store, the session and the wire can change. Were they free, a node would serve 1.9 times as many.

## How it was measured

That machine's load changed a run's CPU by a third. So a small program opened a copy of the replica's store, replayed 10,000 recorded requests through real sessions on one thread, and read that thread's
CPU time. It has a warm page cache, no memtable and no socket. Builds ran side by side, six or more times each, and a figure is the least and then the median. The responses' CRC was the same before and after each change to reading.
A cold tablet there gets 415 ops in 193 kB, of which about 120 kB are its own to compress.

## What each change gained

| Change | Cold, µs | 5 s behind, µs |
| --- | --- | --- |
| **Each bucket is found once,** with the smaller changes below, which were not timed apart | 374; 428 to 324; 375 | 160; 198 to 136; 158 |
| **A block is cached only from its second read** | Within the noise | 149; 187 to 131; 158, for a prototype that never cached a group |
| **Matches are found with AVX2,** against the portable matcher | 436; 523 to 417; 422, with the line above | |
| The same for NDJSON, which is also escaped with AVX2 | 509; 552 to 372; 474 | |

**Found once.** A session searched the runs twice for each lookup and for its write checkpoint, once to follow it and once to read it. It searched again, one by one, for each bucket that another tablet already followed. By our count that
came to about 50 openings of a block where 4 would do. Now a step keeps its open blocks, and for each bucket its heads and the places of its records. A record is decoded only for a download.

The smaller changes: each filter is asked once, a small record's page is read in place, a varint is read as one word, a row's column names and its bucket's UUID are copies of a fixed size, and a lookup row
that holds one string skips the JSON parser.

**Second reads.** Each group's 65 kB were copied into fresh memory, and pushed another block out of the cache. A cache of 2 MB in place of 32 gained as much as no cache, which showed that the cost was cold memory.
The first version read a block three times for a download of several steps, and a test that counts reads caught it. Such a download now leaves its blocks in the cache.

**AVX2.** It makes the passes of the AVX-512 matcher, but lists and hashes words one by one. These are µs for 120 kB, and bytes, all on the Zen 5:

| Text | Portable | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| Fieldline's downloads, BSON | 148; 33,365 | 98; 33,060 | 69; 33,134 |
| The same, NDJSON | 131; 30,044 | 109; 29,738 | 73; 30,137 |
| Prose | 313; 54,530 | 150; 53,543 | 88; 54,084 |
| 60 short columns | 265; 33,607 | 169; 28,430 | 108; 29,171 |
| A to-do list | 100; 25,730 | 94; 25,128 | 67; 25,394 |
| **60 columns, 98% NULL** | 108; 11,522 | **121; 12,584** | 78; 12,849 |
| 9 kB of checkpoints | 15.6; 2,947 | 14.2; 2,931 | 11.3; 2,928 |

Rows that are nearly all NULL lose, in time and in bytes. They are the cheapest for each byte in any case. Skipping the candidates inside a long match did not help.

**gzip in a crowd.** A client that offers both gets gzip while 128 steps or more wait for the download threads. It was not timed apart. The earlier entry has gzip at 0.4 of zstd's time with AVX-512, for 12% more bytes.

## On a quiet machine

All of these together ran against 60b637a8, which serves as 0.4.1 does on that processor, a Zen 3. The builds took turns as the replica of `share --voters 1 --replica-builds`, on the same data. Tablets fall further
behind with each run. The build lacked only the later change that keeps a long download's blocks. No run found a wrong row.

| | Before | After |
| --- | --- | --- |
| Cold tablets a second | 1,252; 1,218; 1,443 | 1,666; 1,743; 1,619 |
| µs for each | 1,534; 1,587; 1,349 | 1,158; 1,110; 1,195 |
| µs for a tablet that is 5 s behind | 679; 629; 618 | 562; 616; 545 |
| Cold tablets a second with NDJSON, one run | 1,341 | 1,563 |
| The same over a WebSocket | 1,399 | 1,434 |
| Millicores for catching up, at the wave's end, one run | 326 | 242 |
| Peak MiB at the wave's end; after the live updates that follow | 484; 496 | 475; 490 |

So the medians give **1.33 times the cold tablets,** and a reconnect takes a ninth less. The old build's best run and the new one's worst differ by only 1.12 times. One more run of the new build, on another seed and under `perf`, gave 1,390.

A WebSocket gained little, because its connections' threads take 1.0 of the two cores where HTTP's take 0.74. Its client grants credit for about five lines at a time, so a download is probably nine writes and
reads where HTTP has one write. That was not profiled. zstd, RSA and eight cores were [timed later](../../measurements/the-wave-beside-0-4-1.md#other-encodings-keys-and-sizes).

## What failed, or was not built

| Try | Result |
| --- | --- |
| Writing the codes with AVX2, by byte shuffles | 103 µs against 99, and up to 25% slower on other text. Sixteen shuffles for each 32 literals cost what the scalar loads do. It is the commit "Write deflate's codes with AVX2 too". |
| Looking up fewer words on a busy node | Without the words after spaces: 97 µs against 97, and 8% more bytes. With only field starts: 96 µs, and 41% more. What the search saves, the extra literals spend. We had expected half the time. |
| Huge pages for the heap | 408; 438 µs against 402; 440 |
| A thread's cache for allocations of up to 256 kB | 412; 483 µs against 402; 440 |
| Stored deflate bits | Not built. By a count of instructions they would save about 100 µs with AVX2 and 60 with AVX-512, for 9 to 19% more bytes. On a fleet a kB took about 7 µs to send, so 70 kB would lose 45 to 90 of those again. |
| A page of heads before a group's rows | Not built. A cold tablet reads the rows anyway. For one that is 5 s behind, copying, checking and indexing blocks was about 35 µs of 600, which does not pay for a new format. |
| Sharing a crew's encoded lines | Not built. Only `share` has two of a crew on one node as a rule. They have 60% of their orders in common, and compression could not be shared, so the gain is at most 3%. |
| Direct reads | Not built. The page cache would never warm, and a crew's second tablet would double the bytes on a disk that allows 125 MiB a second. |
| Eight threads against two, in the small program | 12% more CPU for a tablet. About a sixth of that is two shared reference counts, of the dictionary and of names' prefixes, and the rest has no one cause. |

## What stands in the way

Twice 0.4.1's rate leaves about 700 µs for a tablet, with its share of the writes and live updates, which take about a fifth. The loops that `share` prints as floors add up to 460 µs on the Zen 5: 129 for the
handshake, 59 for the token, 40 for the socket, 92 for cold reads, 79 for deflate, and 60 for the request, the heads and the rows. With the writes, that is already about the whole allowance, and with AVX2 deflate takes 40 more. So the target needs a session, a runtime
and a search that cost nothing. A reconnect's floor is 264 µs of the 350, and 70% of it is the handshake and the token.
