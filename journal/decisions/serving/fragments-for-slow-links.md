# No timeout depends on a line's length

## The problem

At 50 kB/s behind a hop that reads 4 MB ahead, the stock SDK dropped its WebSocket in the middle of a first sync. Lines were sized by
how fast the socket took them, the hop took them at once, and a line of 1.6 MB then needed over 30 s.

Reading the clients showed two clocks, and we had known of one. The JavaScript SDKs want any message every 30 s. They also want a
KEEPALIVE every 90 s, and Kotlin's library every 30. Our answer to a keepalive queues behind all that the hop holds, which at 10 kB/s
is 400 s. So even short lines would have dropped: ten credits of 200 kB are 200 s.

## Options

| Option | Outcome |
| --- | --- |
| Size lines by what arrives, from credits or from pings | It knows only the past. To survive a link that slows twentyfold, a line may take 1.5 s at today's speed, and so may all that is in flight. That gives up long lines on most links, and still fails at thirtyfold. Not built. |
| WebSocket fragments | The SDK's timer sees only whole messages. |
| **RSocket fragments, and keepalives that nobody asked for, both spaced by bytes** | Chosen. It measures nothing, so nothing can mislead it. |

Each RSocket fragment is a message of its own. rsocket-js 1.0.0-alpha.3 and rsocket-kotlin 0.20.0 both join fragments, count the line as
one credit, and take any KEEPALIVE as a sign of life. We read both, and ran the first in Node and Chromium. Kotlin was not run.

## The size of a fragment

192 KiB on the wire is 20 s at 10 kB/s. Smaller would be safer, but rsocket-js copies all of the line so far for each fragment. For
a line of 8 MiB, fragments of 64 KiB would copy 540 MB. Counted after compression, a fragment holds about 600 kB of rows, and the copying
is a tenth of that.

## Results

`@powersync/node` 1.1.1, behind a relay that reads 4 MB ahead. No run dropped, and each ended with all rows.

| Link | Compressed | Plain |
| --- | --- | --- |
| 10 kB/s | 16,000 rows, 276 s | 7,000 rows, 307 s |
| 400 kB/s, then 20 kB/s after 4 MB | 40,000 rows, 155 s | 16,000 rows, 161 s |

A first sync of 200,000 rows over loopback, five runs each in turn, at a load average near 60:

| Seconds | 5e751ae | Now | Device CPU, before and now |
| --- | --- | --- | --- |
| HTTP | 6.70 (5.91–8.75) | 6.38 (6.27–6.92) | 6.7, 6.6 |
| WebSocket | 5.34 (4.83–6.05) | 5.60 (5.18–6.12) | 5.2, 6.8 |

The wait is the same within the noise. Over WebSocket the device now also inflates and joins, on other threads than SQLite's.
