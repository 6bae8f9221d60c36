# Reading the slot

## The problem

One walsender decodes everything, and it makes one `send` for each row. Bursts reach 100,000 changes/s. The starting
design had measured about 80,000 rows/s when reading eagerly and about 200,000 when reading in paced batches, so the
aim was 200,000 with a few milliseconds of delay.

All figures here are from Postgres 15 on loopback, with rows of about 300 bytes, five to a transaction. The 32-core
machine was shared, at a load average of 18 to 40, and runs of one setting differ by up to 2.4 times.

## What was tried

| Reader | Rows/s, each run |
| --- | --- |
| pgwire-replication 0.5, a message at a time | 76,000; 69,000; 81,000; 66,000 |
| Our own, no pause | 70,000; 80,000; 66,000; 76,000 |
| An async pause of 1, 2 or 4 ms on the shared runtime | 65,000 to 79,000 in six runs |
| Its own thread, sleeping 1 ms | 104,000; 137,000; 74,000; 104,000; 84,000 |
| Its own thread, sleeping 2 or 4 ms | 73,000 to 84,000 in four runs |
| Its own thread, up to 10 ms when behind | 123,000; 85,000; 83,000 |
| **Its own thread, up to 20 ms when behind** | 89,000; 217,000; 154,000 |
| Its own thread, up to 40 ms when behind | 143,000; 142,000; 145,000 |

The first guess, that any pause would do, was wrong: the async pause made batches of hundreds of rows and gained nothing.
The socket stays in the runtime's epoll set, so each packet can still wake a thread. The second guess, that this waking
was the whole cost, was wrong too. A script that only counted bytes, and read the walsender's CPU time for 100 MB, showed
where the rest goes:

| Pause | Receive buffer | Rows/s | Walsender user, system (s) |
| --- | --- | --- | --- |
| none | automatic | 65,000 | 0.97, 3.15 |
| 1 ms | automatic | 96,000 | 0.86, 1.95 |
| 4 ms | automatic | 85,000 | 0.83, 2.36 |
| 4 ms, `TCP_QUICKACK` off | automatic | 66,000 | 1.07, 2.95 |
| 20 ms | automatic | 156,000; 154,000; 138,000 | 0.92, 0.81 in the first |
| 30 ms | automatic | 156,000; 185,000 | 0.86, 0.83 in the first |
| 4 ms | 64 kB | 168,000 | 0.73, 0.88 |

Decoding costs the same throughout. What varies is system time, and it falls when the pause is long or the buffer small.
Our reading is that TCP then holds the sender's rows back, so that a `send` only appends to a queue. With no socket at
all, `pg_logical_slot_peek_binary_changes` gave 415,000 rows/s.

## The choice

The reader has its own thread, and sleeps for a quarter of the time that the latest change had already waited, between
1 and 20 ms. Both ends of that wait come from the server's clock. When Postgres keeps up, a marker comes back in 1.1 ms
at the median and 1.2 to 4.2 ms at p99, sent back to back, which is the worst case for a pause. With no pause the median
is 0.2 to 0.3 ms. The thread also keeps status updates going when the node's runtime is saturated.

pgwire-replication reads its socket in its own task, so its caller cannot pause it without filling its channel. It also
takes certificates only as paths, and the config holds them as text. We use `postgres-protocol` for the messages and
SCRAM, and one socket and TLS path for all three kinds of connection.

## On a real network, the pause was not enough

We had turned down a small receive buffer, because it would cap a distant database at one buffer for each round trip, and
on loopback a long pause did as well. That was wrong for the usual case. With [a cheaper row index](../ingest/an-index-made-for-the-job.md),
three four-core voters still took only 107,000 and 112,000 changes/s, on three cores between them. `ss` on the database's
machine showed why: 2.0 GB had left in 7.2 million packets. The kernel had grown our buffer to 6.8 MB, which a 20 ms pause
never fills, so nothing was held back.

Now the reader times five empty queries. If the quickest takes 3 ms or less, it fixes its buffer at 208 kB, the most that
Linux allows by default. A distant database keeps the automatic size.

The hard part is when to stop pausing. An empty socket no longer means that the sender has nothing: a round trip later the
next buffer's worth arrives, and pausing for each would cap the stream at about 15 MB/s. Judging by the size of a read
fails, since the first packet of a burst looks like a trickle. But each message carries the time at which it was sent. The
reader remembers the quickest transit that it has seen, which cancels the difference between the clocks, and pauses only
after a message that came within 1 ms of that.

A backlog of 4 million changes, on three four-core voters a 1 ms round trip from Postgres, with 22.7 million rows:

| | Before, two runs | After, one run |
| --- | --- | --- |
| Changes/s | 107,000; 112,000 | 190,000 |
| Bytes in a packet | 283 | 41,000 |
| The walsender, of one core | 95% | 52% |
| The virtual network on the leader, cores | about 0.9 | about 0.4 |

The leader's four cores are then the limit. If the round trip grows after the stream has begun, the buffer stays: at 10 ms
it would carry about 100,000 changes/s, by arithmetic.

It has a price on loopback. With a writer that the node nearly keeps up with, one node took 136,000 to 150,000 changes/s with it,
and 150,000 to 161,000 ten commits before. We kept it for all, since a database on the node's own machine is not where
that rate matters. On [the full fleet](../../measurements/the-fleet-at-full-size.md#the-burst-still-missed) a burst did raise the round trip to 10 to 15 ms.
A buffer ten times the size then gained 8%.
