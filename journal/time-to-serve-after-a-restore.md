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

## What would

Smaller blocks would not. With 64 requests at a time and 20 ms each, a voter makes 3,200 lookups a second, against 25,000 changes. So catching up cannot be made independent of the outage, and a
node has to serve before it has caught up.

It waits only because nothing says where the lost cluster stopped. The record in Postgres could say: beside the ceiling on op ids, the leader would reserve a position in the source, some seconds
ahead, and publish nothing past it. After a cold start, passing that position proves that all which any tablet saw is here again. The work before serving is then some seconds of changes, whatever
the size and the outage, and the rest is ordinary lag. That changes ingest's reservations, and has not been built or modelled.
