# A cheaper leader

## The problem

At full size a change cost a two-core leader 38 µs, against an aim of 14. A leader whose row index had left the page cache
ran 25 s behind for over a minute. A killed leader cost tablets 2.9 s.

A profile of three two-core voters with 7.6 million rows, at 25,000 changes a second, gave:

| Share | Work |
| --- | --- |
| 33% | Its own store |
| 20% | The cluster's threads: a quarter is zstd, and most of the rest is waking threads, about 25 times an entry |
| 15% | Lookups in the row index |
| 6% | Three hash maps of index changes |
| 5% | Reading the socket |
| The rest | Rules, digests and copying |

The floor for the part outside the store is about 6 µs: 2 for rules and digests, 1.3 for zstd, 1.2 for one `pread`, and the rest for
copying and sending. Two levers that we expected were in place already: an entry is compressed once, and feeders forward its bytes.

Unless a figure says "quiet", it comes from a 32-core machine at a load average of 50 to 130, with builds run alternately, and
runs of one build differ by a fifth. Counts of entries and thread switches are the firmer evidence there.

## Lookups in batches

Most of a lookup was cache misses in a row: a filter word for each run, then a binary search. Workers now sort a chunk's keys,
and do each step for all of them before the next, so the misses overlap. The buffer became a table of 8-byte slots over one
arena, a quarter of the size of the hash map's. Filters are filled 256 keys at a time for the same reason.

One node on two cores of a quiet machine, `bench --launch 1 --tablets 100000 --only ingest --backlog 2000000`, before and after
"Look up a chunk's rows together, and fetch a cold row index by parts again":

| | Before | After |
| --- | --- | --- |
| CPU for a change, µs | 17.6; 19.9; 18.2 | 17.0; 14.9; 14.9 |
| Changes a second, thousands | 107; 98; 106 | 116; 129; 131 |
| First copy of 7.6 million rows, s | 28.5; 26.9; 25.1 | 25.1; 23.3; 22.8 |

`mmap` would save the `pread`, about 1 µs. It needs unsafe code, and turns a disk error into a signal, so it was not built.
Nor was a smaller record. Of its 66 bytes, 50 are two UUIDs, a hash for a key and a digest, and a new form could start only once
every voter had been upgraded.

## A cold index

A run fetched each 32 kB part at its first lookup, once in its life. After a second eviction it read single blocks for ever, which
is 3,000 lookups a second on a default cloud disk.

Fetching the part after a miss does not work: a read with `RWF_NOWAIT` already sends for its own pages, so each part would cost
three reads. Fetching before every read would ruin a node whose index does not fit. So `residency` starts another pass when misses
return to a run that had stopped missing, and seldom otherwise. With random updates, one for each 4 kB of a 125 MB index, each of
two evictions now costs 0.09 reads a change.

It is still bound by bandwidth. The 1.5 GB at full size take 12 s to read at 125 MiB/s, and by arithmetic the leader then falls
5 to 6 s behind if changes are uniform, and less if they are skewed. We have not measured that.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| A busy leader with one or two cores reads the stream every 32 ms, and with three every 16, instead of 8 | At 25,000 changes/s: 145 entries a second became 63, and 3,400 thread switches 1,700. Outside the store, 24.0 and 26.6 µs a change (four cores) against 19.1 and 20.4 (two). Commits take up to 24 ms longer to arrive. At 20 ms: 105 entries. |
| The voters' part at zstd level -7 | The cluster's threads in a backlog: 4.1 and 4.0 µs became 3.3 and 3.0. |
| No `memcmp` of empty names | 2.5% of the profile. An empty slice's pointer is to no page, and glibc's masked load then takes a microcode assist, as we read it. We had blamed cold memory. |
| The overlay's slots are loaded before each chunk | Its lookups were 2.7% of a backlog and 5.3% of a copy. With the last change, the ordered stage went from 2.1 and 2.2 µs to 2.2 and 1.8 in a backlog, and from 3.2 and 3.6 to 2.0 and 2.5 at 25,000/s, where the new pace helps too. |
| Blocks of 1,000 bytes instead of 2,000 | Copying, checking and searching a block were 5% of a backlog, so it should save half of that, for 18 MB of memory at full size. The gain was below the noise. |
| Runs of new keys are merged at 7 to 1 | A first copy writes the index 2.8 times instead of 4.3, by the merge rule's own test. That is 2.2 GB, or 18 s of a cloud disk. |
| Fewer keepalives and timers | An idle leader's packets: 600 a second became 500. Before loads were spread, it was 440. |

We hoped that the longer pause would also fill the receive window, so that Postgres's rows would share packets. It only took
35,000 packets a second to 27,000: the window holds 25 ms of that stream.

## After a leader's death

With the election down to 0.25 to 0.5 s, a killed leader's last commit was still confirmed only after 0.9 to 2.9 s. The rest is
Postgres decoding 90 to 200 MB again, from the slot's restart point. That moves only to a list of running transactions in the WAL,
and Postgres writes one every 15 s.

Since Postgres 16, `pg_log_standby_snapshot()` writes one on demand, and the leader calls it after each 8 MB. Before 16 the only
way is to create a slot, which waits for every open transaction and needs a free one. That was not built.

Four kills each on Postgres 18, at 25,000 changes a second and a load average near 170:

| | 5e751ae | Now |
| --- | --- | --- |
| WAL decoded again, MB | 92 to 120 | 0.5 to 16 |
| Until another node leads, s | 0.82 to 0.95 | 0.44 to 0.74 |
| Until the last commit before the kill is confirmed, s | 1.58; 1.84; 2.01; 2.43 | 1.09; 1.50; 1.09; 1.26 |

The election took longer there than the simulation's 0.2 s. We did not find out why. A killed process frees its memory before
it closes its sockets, and the waits between votes grow with lateness.
