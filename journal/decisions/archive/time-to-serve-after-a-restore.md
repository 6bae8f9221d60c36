# The time to serve after a restore still grows with the data

Tablets should be served within five minutes of losing every disk, at any size. That is not met.

## Where the time goes

Three voters shared a link of 10 MB/s with 20 ms a request, under 1,000 changes a second. These are single runs of a debug build, on a machine whose load was 40 to 140 on 32 cores.

| Seconds | 3,000 tablets | 24,000 tablets |
| --- | --- | --- |
| The coordinator opens the image, and applies the log | 1.2 | 4.5 |
| The other voters do the same | 2.9 | 11 |
| Ingest starts | 1.3 | 16 |
| Ingest catches up with Postgres | 1.4 | 29 |

Opening reads each run's filter and fences, which grow with the rows. Catching up reads 64 KiB for each changed row that is not yet here, and every earlier step lengthens the backlog.

## What did not help

I guessed that the six background fills were crowding out the blocks that a start waits for, and held them back until the node could serve. That is in the commit "Bound the checker's allowances,
give it disasters, and keep the archive's link for what a start waits for", and was then removed.

| Until ten tablets are served | 3,000 tablets | 24,000 tablets |
| --- | --- | --- |
| With the background fill | 11 s, 100 MB | 65 s, 645 MB |
| Without | 27 s, 94 MB | 84 s, 290 MB |

The machine was far busier for the second row, so the times prove little. But half of the bytes bought no time, so the link is probably not the limit. The round trips are: the background fill spares some of them.

## What did help

That conclusion was half right: the round trips were serial, and the code showed why.
Workers look up a chunk's rows in one batch, but only if they know the table's layout, and a layout comes from the stream itself. A new stream's
backlog fills every worker before the first chunk has been applied. So up to 17,000 changes were looked up in turn, each behind the background
fills' queue. Holding those back could not help while the lookups were serial.

Each row adds to the one above. They are single runs with 24,000 tablets.

| | Ready | Ten tablets served | Fetched |
| --- | --- | --- | --- |
| Before | 57 s | 58 s | 574 MB |
| The ordered stage reads a table's unprepared rows in one batch | 26 s | 27 s | 261 MB |
| Until nodes serve, only the leader's row index is filled in the background | 15 s | 29 s | 265 MB |
| A fill's window may shrink to one block of the archive, where it kept four | 12 s | 20 s | 187 MB |
| The last, without the hold | 20 s | 25 s | 233 MB |

The hold alone only moved the wait: a tablet's 80 or so reads then queued behind six fills with 24 blocks between them.

The hold asks the store whether it may serve. An import keeps the store's lock while it waits for blocks, so asking then would stop the very task
that fetches them. It asks only once the node is a voter.

Seconds until ten tablets are served, in three runs of each build, alternately, at a load of 100 to 220. The new one was a development build.

| Tablets | A node's data | Before | Now | Of that, until ready |
| --- | --- | --- | --- | --- |
| 3,000 | 33 MB | 10.5, 11.0, 10.9 | 8.2, 8.2, 8.4 | 4 |
| 12,000 | 130 to 160 MB | 35.8, 36.9, 27.6 | 15.7, 14.1, 13.6 | 9 to 10 |
| 48,000 | 520 to 630 MB | 67.9, 115.5, 67.5 | 33.9, 28.2, 31.9 | 22 to 23 |

Four times the data still doubles the time. By arithmetic it levels off once each changed row costs a block of its own: 10,000 changes are 640 MB, or
about a minute of this link. But the backlog grows with the outage, and then the whole row index is the bound.

## What would

Smaller blocks would not. With 64 requests at a time and 20 ms each, a voter makes 3,200 lookups a second, against 25,000 changes. So catching up cannot be made independent of the outage, and a
node has to serve before it has caught up.

It waits only because nothing says where the lost cluster stopped. The record in Postgres could say: beside the ceiling on op ids, the leader would reserve a position in the source, some seconds
ahead, and publish nothing past it. After a cold start, passing that position proves that all which any tablet saw is here again. The work before serving is then some seconds of changes, whatever
the size and the outage, and the rest is ordinary lag. That changes ingest's reservations, and has not been built or modelled.
