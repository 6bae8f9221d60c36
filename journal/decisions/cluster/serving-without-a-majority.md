# Serving without a majority

## The problem

Every new stream passes a read barrier, which needs the leader and a majority. So the loss of two voters took every healthy replica
out of service within 5 s, although each held all that a returning tablet lacked.

## What the barrier is for

| It prevents | Without a majority |
| --- | --- |
| A tablet's checkpoint going back | The tablet's positions show the last one that it completed |
| A cut download missing a row, which a later checkpoint had superseded | Positions do not show it. The [bookmark](../restores/the-tablet-says-which-history-it-is-from.md) does, since it moves before any unfinished line. |
| A fresh tablet getting rows that are revoked elsewhere | Nothing can. This is the price of the setting. |

## Options

Only the last was built, and the others were judged by argument.

| Option | Verdict |
| --- | --- |
| Serve any tablet whose positions are at or below our checkpoint | Wrong rows. `drill/tests/stale.rs` has a cut download that would pass. |
| Serve an ahead tablet after emptying it | Its rows go back, and the fleet downloads twice. |
| Leases: the leader publishes nothing while a cut-off replica may serve | No staleness, but one lost replica would stop the cluster for the whole time. |
| Skip the barrier whenever the request allows it | Faster waves, but revocations would be late on healthy days too. |
| **Skip it only after the majority is lost, for a request that the bookmark covers** | Chosen |

## Details that matter

- A node falls out of sync for several reasons: a lost majority, a copy that replaces its data, a hung disk, or a later cluster that owns the source. Only
  the first opens the window, and any other closes it.
- The time counts from the last answer, not from when the loss was noticed. A node that was paused for an hour therefore gets no new window.
- A tablet that was cut off while it changed bookmarks has two. Usually the better one vouches for it. Here an unknown one refuses it, since it means a cold start that we have missed.
- A restarted node has no last answer. Storing one would mean trusting the wall clock, and a disk that may have been restored.
- A request cannot show a checkpoint that was only announced. The next one can be lower, which changes no row.

## Cost

With the default of 0, a stream pays one comparison. Tablets that arrive just as the majority goes wait for the barrier's 3 s before they are served.
