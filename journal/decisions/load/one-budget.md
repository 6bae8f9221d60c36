# One memory budget, and fair shares

## The problem

Every limit was for one request, so their product had none. One user took 8 GB in four seconds with 200 streams and a long
parameter. Stalled readers were counted only after their line had been made, so 2,000 of them with 10 MB rows passed the limit
forty times over before anything acted.

## What was chosen

The budget is divided once, at start, and only two parts change while the node runs: sessions and unsent lines. One pool for
everything was considered and not built. The caches cannot shrink on demand, and stalled readers could then have had new
sessions refused.

- **Sessions are refused, and lines wait.** A session lasts for hours, so waiting for its memory would be a hang. A line's
  memory comes back in milliseconds.
- **A session is charged after each step that could change it.** What it will take is not known before its lookups are read. The
  overshoot is bounded instead: 4 MB of names and references for one tablet, times the threads.
- **Shared heads are counted once for the node, and pro rata for users.** Charging the first follower alone fails when it
  leaves: two overlapping connections would have left the second's buckets uncharged.
- **No fixed quota for a user below 768 MB.** A quota small enough to protect a 750 MB node would refuse a kiosk fleet on an idle
  one. The last quarter is kept for light users, and the heaviest is shed when even that fills.
- **Lines reserve at the moment that they are made,** through a callback. Reserving a whole step before it queued was rejected
  on paper: 60 MB is 120 such reservations, and the semaphore's order would have replaced the catch-up queue's.
- **A user has as many turns as there are threads.** That wastes nothing on an idle node, and bounds another user's wait to a step.

## What went wrong

- A refused line first dropped its cursor and made a new one. The rows were right, but the new cursor had forgotten where the
  download began, and sent a REMOVE for a row that the tablet never had. The drill's exact op counts caught it at once (101
  for 100), now that its reader refuses some reservations. `Cursor::step_if` takes the step back instead.
- The limit on names was first a 500, like the limit on buckets. The request causes it, so it is a 413.
- We trusted the charges. A two-core replica in an 840 MB cgroup was killed at about 9,000 tablets over TLS. Uncapped, it grew
  from 180 MB to 1,250 MB while sessions were charged 267 MB. A node now also reads its own resident size, and takes no new stream
  past 7/8 of the budget.
- A first download step used to run on the connection's thread when the node was quiet. It could read the disk there, so it went.

## Where the rest goes

A lone voter on two cores with an 840 MB budget, under `bench --tablets 9000 --rate 8000 --only wave` over TLS. Sessions were
charged 124 MB. One run each, on a shared machine whose load differed between them, and before the resident size was checked.

| mimalloc | Load average | Anonymous MB after the copy | Under full ingest | Peak in the wave | Wave CPU s, p99 |
| --- | --- | --- | --- | --- | --- |
| Defaults | 200 | 430 | 610 to 790 | 1,546 | starved |
| Defaults | 17 to 30 | 430 | 600 to 740 | 877 | 43, 0.83 s |
| `MIMALLOC_PURGE_DELAY=0` | 200 | 160 to 200 | 370 to 480 | over 1,055 | starved |
| Built with `-DMI_ENABLE_LARGE_PAGES=0`, from a later commit | 30 to 130 | 170 to 190 | 360 to 380 | 654 | 57, 6.0 s |

mimalloc gives each thread a 4 MB page for each size class from 84 to 512 kB. Lines and pages have just such sizes, and a node has
dozens of threads. Turning those pages off saved about 250 MB. Whether it costs CPU is open, since the load differed, and it was
not adopted on this evidence. Huge pages were not the cause: `AnonHugePages` was zero.

The starved runs also held up to 650 MB only while thousands of tablets were queued. We did not find what holds it.

## Left

The log's cache and ingest's buffers have fixed sizes, and only room is set aside for them. With a 512 MB budget, a lone voter
that took 80,000 changes a second reached 611 MB.
