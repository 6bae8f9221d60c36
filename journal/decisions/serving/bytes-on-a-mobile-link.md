# Bytes and round trips on a mobile link

## The problem

Over loopback a first sync was five times as fast as from PowerSync Service. Over a mobile link the bytes decide, and there we sent as many
as it does over HTTP, and three to five times as many over an uncompressed WebSocket. The aim was twice its speed for a first sync and for a
night's catch-up on each of three links, and no slower for a reconnect.

## The floor of bytes

420 rows like Fieldline's in 42 lines, compressed as one piece. Bytes a row:

| Lines | zlib 6 | libdeflate 12 | zstd 1 | zstd 19 | Brotli 11 |
| --- | --- | --- | --- | --- | --- |
| BSON with the peer's kind of ids and subkeys | **154.9** | 142.8 | 145.9 | 134.3 | 125.5 |
| Ours, as they were | 144.5 | 134.6 | 137.4 | 126.9 | 118.7 |
| With a line's checksums on its last op | 137.2 | **126.9** | 129.6 | 119.9 | 112.4 |
| That, and sorted by row id with rounded op ids | 134.7 | 124.7 | 126.8 | 117.0 | 110.6 |
| That checksum and those ids, as NDJSON | 130.2 | 120.3 | 121.3 | 113.5 | 106.2 |
| That checksum and those ids, with no array keys and no subkeys | 120.1 | 109.5 | 113.9 | 103.2 | 96.7 |
| The rows alone, with no protocol at all | 101.4 | **92.6** | 96.5 | 90.3 | 83.9 |

Half of the peer is 77. The rows alone take 93 in the only encoding that every client decodes, so **no server can halve a first sync** of such
rows. We had hoped for something from their order, and it gives nothing: ids are random, and the rest is found within the window anyway.

| Lever | Gain | Outcome |
| --- | --- | --- |
| Checksums on the last op | 6% | Built. A client stores a line whole and only adds them up. It is the sum of the stored checksums, so a lost page still shows. |
| A parser that weighs prices | 10% | Built, for slow links. |
| Subkeys | 11% | They are part of each stored row's key on the tablet. Only new definitions could drop them. |
| NDJSON for a client that prefers BSON | 4% | Not built. It is slower on the device. |
| Op ids rounded within their unused tag bits | 2% | Not worth giving an op two ids. |
| The same key for every item of a BSON array | 1% | It is not valid BSON. |
| Brotli | 6% on zstd | Not built. It could serve only clients that offer it, and most of those offer zstd. |

## A thorough deflate

| Encoder | Bytes a row | µs a row |
| --- | --- | --- |
| Our quick one | 141.8 | 0.6 |
| zlib 6; with its `filtered` strategy | 137.2; 132.9 | about 6, [by an earlier run](a-deflate-of-our-own.md) |
| libdeflate 12 | 126.9 | |
| **Ours, by the cheapest path** | **128.2** | 29 |

zlib gains so little because it takes short, far matches among hex digits, which cost more than the digits. libdeflate writes only whole
streams, and cannot flush at the end of a message. The search took 150 lines beside our Huffman coder. zstd goes to level 16 for the same
reason: level 9 was no smaller than level 1.

It spends 29 µs to save 14 bytes, which take 270 µs at 400 kbit/s, 54 at 2 Mbit/s and 5 at 20. So it is used below about 3 Mbit/s. A usual
download is over before any speed can be measured, so a round trip of 100 ms stands in for that. A thorough line replaces a quick one in
the cache and serves everyone, which is why the fast link's 10,000 rows below are small too.

## WebSocket

The peer keeps a compressor for each connection, with a window of 4 kB. Compressing each message alone would lose to that, as
[short pieces take a third more](../load/what-a-row-costs.md#sharing-short-lines). But a client's decoder keeps its window whether or not we use it. So
the lines of one write refer to each other, a shared line refers to nothing, and no state outlives a write. Each message still needs a Huffman
code of its own, and short ones now get the fixed code. A first sync takes 6% more than over gzip.

A lone live update has no window to draw on, so it is probably larger than the peer's. That was not measured. It is one packet either way.

Our deflate is decoded in tests by zlib-rs and miniz_oxide, at both efforts and as messages, and by Node's and Chromium's zlib through the SDKs.

## Round trips

| | HTTP | WebSocket |
| --- | --- | --- |
| TCP, and the request | 2 | 3, with the upgrade |
| TLS, [resumed or not](tickets-for-any-node.md) | 1 | 1 |
| Credits, for 44 lines | 0 | 4 |

The head, the checkpoint and the first rows already left in one write, and a test now holds that. The JavaScript SDKs grant ten credits, a
line holds one bucket, and a payload holds one line. Their library would not notice if we sent beyond the credits, which would save 1.2 s
or so on the slowest link. We did not: credits are how an app bounds its memory.

## Results

`npm run benchmark:links -w testing/sdk`, with `@powersync/node` 1.1.1 in Node.js 20, gzip over HTTP, and no TLS. The links are 20 Mbit/s at 40 ms,
2 Mbit/s at 150 ms with 1% loss, and 400 kbit/s at 400 ms, under BBR. The peer is PowerSync Service 1.25.0 on MongoDB 7.0, not compacted
before the catch-up. Each figure is the median of three runs, each of five tablets (of 10,000 rows: three on the middle link, one on the
slowest). The machine had 32 cores and a load average of 60 to 110, which blurs the fastest link.

| What | Link | Transport | Peer, s | 5e751ae, s | Now, s | Times the peer | kB: peer, 5e751ae, now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First sync, 420 rows | 20 Mbit/s | HTTP | 0.59 | 0.38 | 0.46 | 1.23 (1.14–1.28) | 70; 68; 63 |
| |  | WebSocket | 0.67 | 0.61 | 0.53 | 1.26 (0.96–1.38) | 83; 221; 68 |
| | 2 Mbit/s | HTTP | 0.99 | 0.89 | 0.84 | 1.19 (0.99–1.26) | 72; 69; 57 |
| |  | WebSocket | 1.65 | 1.98 | 1.62 | 1.02 (1.01–1.05) | 84; 225; 60 |
| | 400 kbit/s | HTTP | 2.51 | 2.36 | 2.16 | 1.16 (1.15–1.16) | 70; 68; 57 |
| |  | WebSocket | 3.96 | 5.79 | 3.70 | 1.08 (1.06–1.09) | 82; 221; 60 |
| First sync, 10,000 rows | 20 Mbit/s | HTTP | 1.07 | 1.01 | 0.95 | 1.14 (1.13–1.53) | 1,503; 1,531; 1,216 |
| |  | WebSocket | 1.30 | 2.52 | 0.99 | 1.31 (1.20–1.47) | 1,752; 5,020; 1,221 |
| | 2 Mbit/s | HTTP | 6.76 | 6.82 | 5.59 | 1.21 (1.19–1.21) | 1,516; 1,542; 1,228 |
| |  | WebSocket | 7.96 | 21.68 | 5.83 | 1.36 (1.36–1.40) | 1,773; 5,071; 1,235 |
| | 400 kbit/s | HTTP | 32.68 | 32.85 | 26.92 | 1.21 (1.21–1.22) | 1,503; 1,517; 1,219 |
| |  | WebSocket | 38.66 | 107.22 | 27.39 | 1.41 (1.41–1.42) | 1,752; 5,015; 1,221 |
| A night's catch-up | 20 Mbit/s | HTTP | 0.94 | 0.50 | 0.38 | 2.29 (1.77–2.61) | 216; 45; 43 |
| |  | WebSocket | 0.91 | 0.52 | 0.49 | 1.99 (1.73–2.27) | 301; 152; 47 |
| | 2 Mbit/s | HTTP | 1.57 | 0.75 | 0.79 | 1.91 (1.64–2.04) | 218; 46; 39 |
| |  | WebSocket | 2.50 | 1.72 | 1.39 | 1.78 (1.59–1.82) | 305; 153; 42 |
| | 400 kbit/s | HTTP | 5.50 | 1.97 | 1.91 | 2.84 (2.52–2.89) | 216; 46; 38 |
| |  | WebSocket | 7.52 | 4.52 | 3.31 | 2.26 (2.16–2.27) | 301; 152; 41 |
| Reconnect | 20 Mbit/s | HTTP | 0.16 | 0.12 | 0.13 | 1.33 (1.07–1.54) | 2.6; 2.4; 2.4 |
| |  | WebSocket | 0.21 | 0.17 | 0.16 | 1.31 (1.27–1.47) | 2.7; 7.0; 2.5 |
| | 2 Mbit/s | HTTP | 0.42 | 0.36 | 0.37 | 1.14 (1.08–1.32) | 2.6; 2.5; 2.4 |
| |  | WebSocket | 0.56 | 0.54 | 0.54 | 1.08 (1.04–1.16) | 2.8; 7.2; 2.5 |
| | 400 kbit/s | HTTP | 1.02 | 0.97 | 0.98 | 1.04 (1.03–1.09) | 2.6; 2.5; 2.4 |
| |  | WebSocket | 1.42 | 1.47 | 1.40 | 1.02 (1.00–1.04) | 2.8; 7.2; 2.6 |

- **A first sync misses everywhere,** at 1.0 to 1.4 times. For 10,000 rows the floor above allows 1.7 times over HTTP. For 420 rows on the
  slowest link, two round trips and the rows alone take 1.6 s, and half the peer's time is 1.25. Over WebSocket seven round trips take 2.8 s.
- **A catch-up meets the aim on the slowest link, and is within the noise of it on the fastest and on the middle one over HTTP.** Over
  WebSocket on the middle link it misses: its seven round trips are 1.05 s, and half the peer's time is 1.25 with the device's work still to do.
  Most of this gain is old, as we send only a row's last version. Against a peer that had compacted overnight it would be smaller.
- **A reconnect is never slower.** It is two or three round trips on both.

In two of the runs, the first tablet or two of each link waited up to 15 s. With the servers in the opposite order the wait stayed with the
first, so it was the benchmark's own databases starting their workers. It now waits for them. The medians above include those tablets.
