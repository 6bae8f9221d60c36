# What limits a copy

## The problem

A first copy ran at about 370,000 rows a second however many cores it had, against a target of a million on 16. The repair after a lost slot
should be four times as fast as it was. Both targets are still missed.

## Where the time goes

Microseconds of CPU for a row of 300 bytes, from one run of 3 million rows on a busy machine:

| | Runs on | First copy | Repair |
| --- | --- | --- | --- |
| Rules and lookups | Workers | 1.4 | 3.6 |
| Ordered stage | One thread | 0.77 | 0.54 |
| The log, mostly zstd | Many | 1.7 | 0 |
| Applying | One thread | 0.58 | 0 |
| The store's flush | One thread | 1.5 | 0 |

Postgres gives [about 2 million rows a second](../postgres/copying-with-select.md) on four connections. We had suspected the ordered stage, but it allows 1.3 million.
The one flush thread allowed 670,000. It has since become several, which the runs below do not include.

## Options

| Option | Outcome |
| --- | --- |
| Up to 16 workers, from 8 | Kept for repairs. A first copy gained nothing. |
| Workers drop the rows that match their records | Kept. The ordered stage's part of a repair fell from 0.54 µs to under 0.02. |
| The search for missing rows runs in up to four ranges of keys | Kept. It was about 0.2 µs a row on one thread. Not measured by itself. |
| Lookups do not wait for a run's prefetch counts | Kept, since all workers took that lock twice for each block. Added after these runs, and not measured. |
| Eight connections | It would double the load on the primary and the connections that we ask for, and four are not yet the limit. Not built. |
| Compare digests of ranges inside Postgres | Our digests are of the rules' outputs, under a seeded hash, which SQL cannot compute. A digest of raw rows would need every old row, which the stream does not send. Not built. |
| Sort each row's key and digest, walk them beside the index, and read the table again for those that differ | It replaces a random lookup, 1.6 µs from the page cache, by a second scan. That gains little while the index is in memory. Once it is not, today's copy is held to the disk's 3,000 rows a second, so this is the next thing to build. |

## Measured

`cargo bench -p bucketsync --bench scale -- copies 5000000 16`, alternating with 61f21cf5 on a quiet machine:

| | Before | After |
| --- | --- | --- |
| First copy, s | 11.7, 9.3, 12.7 | 10.7, 12.3, 9.9 |
| MB written until it is served, for about 1,020 kept | 1,404, 1,404, 1,535 | 1,479, 1,541, 1,452 |
| Repair, s | 8.1, 7.1, 7.9 | 5.8, 6.4, 5.7 |
| `verify`, s | 10.0, 10.5, 10.8 | 8.7, 9.5, 8.4 |
| A deploy, s | 12.3, 12.1, 13.2 | 10.9, 13.0, 13.0 |

The repair's floor is Postgres's 2.5 s. We did not find where the other 3 s go.

With the flush on several threads (b94e1e6d), `copies 3000000 16` gave a first copy of 3.7, 3.8 and 3.7 s, and a repair of 2.2, 2.4 and 2.1 s. The table
is smaller, so these do not compare with the above. That first copy takes 23 s of CPU, which keeps only 6 of the 16 cores busy.
