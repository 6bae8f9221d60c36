# The store's share of a replica's memory

## The problem

A replica with 15,000 tablets should take 450 MB, and took 520 to 650. With no tablets at all it took 220 to 250 MB at 25,000 changes a
second: two memtables of 48 MB, a log cache of 32, and what the allocator keeps around them. On the fleet's virtual machines a page's first
touch is also dear, so memory that is never touched saves CPU.

## Measuring

As in [A tablet's memory](a-tablets-memory.md): 150,000 tablets' data, and one tablet in ten returning over 40 s with TLS, under 25,000
changes a second. Each build is a replica on two cores of its own, all take the same wave at once, and the wave is then repeated. The
machine's load average was 75 to 145. Figures are resident MiB at the end of a wave, the program's 28 included.

## Each change

| Change | With no tablets | In two waves | Kept? |
| --- | --- | --- | --- |
| None | 249; 222 | 499, 506 | |
| A replica keeps a quarter of the log's cache | 199 | | Yes |
| And a flushed memtable keeps only its followed buckets | 156; 138 | 420, 466; 457, 465 | Yes |
| And a memtable that is half full is flushed after 2 s | 134 | **417, 421** | Yes |

The waves' figures include about 30 MB that TLS sessions lost meanwhile. Peaks were 570 before, and 485 after.

**The flushed memtable** stays so that a connected tablet never reads the disk. Only followed buckets have such tablets, which on one node of
twenty is under a third of the changes. The flush copies those tails, unless they are over half of it. Dropping the whole memtable earlier
would have been simpler, and would have sent late tablets to the disk just when the node is overloaded.

**The earlier flush** writes about 8% more. A memtable of 32 MB at every load saved as much, but a first copy would then have half as many
flushes again, and a further tier of merges.

| Also tried, beside 457 and 465 | In two waves | |
| --- | --- | --- |
| One arena of the allocator, not two | 461, 473 | No gain |
| Freed memory is returned after 2 s, not 10 | 441, 495 | No gain, and twice the page faults |
| A new memtable's tables start at the last one's size | | With no tablets, 1,060 page faults a second against 680, and no less CPU |

We had expected the allocator's delay to matter. But memtables come and go every few seconds, so what it keeps is used again.

Packing rows as they are applied would cut a memtable to two fifths. It was not built: every live update would have to unpack its rows, and
an erasure would have to prune the dictionary against memory as well as files.

## At 20 million buckets

A lone node, with 20 million buckets of one small row each, granted by 20 million lookup rows to 500,000 users.

| | MB |
| --- | --- |
| The process at rest, as a leader with its row index | 390 |
| Of which the store: the table of groups, and the runs' indexes | 175 and 20 |
| The process at 25,000 changes a second | 450 to 585 |
| Its peak, over the first copy and the regrouping | 1,100 |

The runs' indexes take 8 MB for each GB, so Fieldline's five larger rows to a bucket would add about 150 MB. A drill of that size needed over 24 GB
of disk, and was given up.

Killed under that load, it was ready again after 4.4, 3.1, 2.4, 2.8 and 2.9 s, at a load average of 118. About 1 s of that is reading the table of
groups and the row index's filters, and 1 s is catching up with Postgres, which only a cold start waits for.

On the fleet, a voter took 5.5 s to be ready, and a replica 2 s. Opening the log read each of its 512 MB into fresh memory. It now reads half a
megabyte at a time.
