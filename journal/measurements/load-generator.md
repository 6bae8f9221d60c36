# Writing 100,000 changes a second to one Postgres

## The problem

The Fieldline load is 25,000 changes a second in transactions of 1 to 10 rows, with bursts of 100,000. A generator that
falls short, or slows down with the database, makes the server look better than it is.

## The design

- Rows live in numbered slots, and a change is "update this slot" or "empty this slot". Either inserts if the slot is
  empty. So the writer keeps no state and reads nothing, and every change is exactly one row in the WAL, which a test
  counts with a replication slot. An inserted row gets a new id, so REMOVEs pile up as they would in life.
- Every connection draws the same Zipf sequence and keeps the transactions of its own crews. The skew is that of one
  distribution, with no dispatcher, no lock waits and no deadlocks.
- A transaction is one call of a procedure, with its changes in arrays.

## What was measured

Postgres 15 pinned to 8 cores of a shared 32-core machine (load average 25 to 40), `fsync` on, 2.1 million synced rows,
32 connections. One run each.

| Writer | Asked for | Reached | p99 from due to confirmed | Postgres CPU a change |
| --- | --- | --- | --- | --- |
| One call a transaction | 25,000/s | 24,872/s | 78 ms | 121 µs |
| One call a transaction | 100,000/s | **55,224/s** | 4.4 s | 95 µs |
| Overdue transactions share a call | 25,000/s | 24,838/s | 39 ms | 116 µs |
| Overdue transactions share a call | 100,000/s | 99,541/s | 270 ms | 57 µs |
| The same, 16 connections | 100,000/s | 99,481/s | 35 ms | 54 µs |
| Unpaced, usual transactions | | 155,492/s | | 46 µs |
| Unpaced, about 100 transactions as one | | 186,412/s | | 36 µs |

The first estimate was 45 µs a change with one call a transaction. It was wrong by half: a round trip and a flush for
each transaction cost as much as its rows. Now a connection that is behind sends all that is due in one call. The
transactions still commit one by one, and only the last waits for the flush.

Turning `synchronous_commit` off altogether was not an option. Postgres decodes only flushed WAL, so up to
`wal_writer_delay` of its own would be charged to the server's commit-to-tablet time.

Set-based statements for history were not built. One slot is read at about 200,000 rows a second, so a faster writer
would only wait for the server. A full-size night, 87 million changes, takes about eight minutes at this rate.

Loading 2.1 million synced rows and 2.4 million lookup rows took 6.2 to 7.8 s over 12 connections, with indexes built
afterwards.

## Rows that compress as they should

Text from a vocabulary of 128 words, with a number for one word in six, gave 288-byte rows that gzip shrank 3.62 to 1,
which would flatter a server that compresses. With serial numbers mixed in, rows are 299 bytes and shrink 3.18 to 1.
