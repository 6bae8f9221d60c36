# The grown load

## The problem

Nothing had been run past 40 million rows, or with less memory than data. [The figures](figures-of-0-4-0.md#the-grown-load) are from one run at each size.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The source | A real Postgres, with enum labels for text: 4 bytes stored, 48 printed | A fake server would skip snapshots and the slot. Rules that widen the rows would time the rules. |
| The hot set | The company of `share`, with its writer and its judge | A second writer. The price is that hot and cold rows are in different tables, which flatters purges and the page cache. |
| Less memory | Dropping a node's files from the page cache whenever it has moved as much as would fit | A cgroup is truer, and needs root |

We guessed 75 s to load 150 million rows, and it took 348. So all three runs met their time limits before their last jobs. The largest had 17 GB of disk left, too little for its replica.
**No wave, deploy or repair has been measured at these sizes and budgets.** Tablets' rows were compared with Postgres's after each job, but a run that is cut off prints no verdict.

## Walls

| Wall | State |
| --- | --- |
| Filters and fences were read whole | [Paged](../decisions/ingest/the-row-index-by-the-page.md) |
| Each row of a later copy read the disk | [Compared in key order](../decisions/ingest/comparing-in-key-order.md) |
| Past 33 million rows, a first copy looked up every row. Found by reading. | Its filter of arrivals now has 2 bytes for each estimated row. 150 million rows went at 93% of the rate of 40 million. Not timed without it. |
| **An update of a million cold rows delays everyone 13 to 36 s** | [Shorter now](../decisions/ingest/reading-ahead-of-a-commit.md), and still open. Each row is a random read, so a default cloud volume would take over 5 minutes. The floor for any order is one read of the table's records, which is 80 s of such a volume at 150 million rows. Only looking the records up while the transaction is open can hide that. |
| **An insert of a million rows, 3 to 19 s** | Open. It came seconds after a cold start, beside the scrub and with few filter pages loaded. And the oldest run's filter matches one new key in 30, which is 33,000 reads. We did not tell these apart. |
| 6,000 reads a second after a restart | Open. We suspect the scrub of the whole row index that follows each start, which nothing paces. |
| A first copy writes 2.5 to 3.1 times what it keeps | Open. Plenty of memory gave 1.88, so small buffers mean more merges. The store [copies each byte 1.8 times at 2,000 flushes](../decisions/cluster/writing-a-first-copy-less-often.md), besides the flush, so 2 needs the copy sorted before it is written. |
| A first copy runs at 540,000 to 700,000 rows a second | Open, and not profiled on a quiet machine. The ordered stage's [floor is 1.3 million](../decisions/ingest/what-limits-a-copy.md), so we know no floor that forbids the target. |

## A large commit with plenty of memory

While lookups come in batches of 512 or more, up to 128 MB of a small row index is cached, and its merges wait until it has 20 runs. Beside an insert and an update of a million rows on four cores,
another tablet then waited 1.8 and 2.3 s, 1.8 and 2.2 s, and 1.8 and 2.0 s. It had been 1.9 and 2.5 to 3.1 s. That build also [packs rows on the leader](../decisions/store/packing-on-the-leader.md), and we did not time the
changes apart. **The update still misses 2 s.** Four cores give a million rows 8 µs each in that time. A profile before the packing, on a busy machine, had 9 for the two commits on average:

| The store's flush | Workers | The log | Ordered stage | Stream and spool | Applying | Merges and spills | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2.2 | 2.1 | 1.5 | 1.2 | 0.7 | 0.5 | 0.5 | 0.4 |

So the cores are the floor, until rules are evaluated and records looked up before the commit.

## Rows of 14 MB

Fifteen of them took a node with a budget of 256 MB to 348 MB, in one run. That is about 20 copies of a row. By reading, the overlay holds up to four, the row index's buffers, spills and merges about five, and the
stream, the log and the store the rest, so no one stage closes the gap.

We then removed copies in several stages. These are peaks in MB, from runs on a busy machine, of which the first two builds alternated. The smallest budget is now about full, with no margin.

| Build | The insert | An update of another column |
| --- | --- | --- |
| Before | 342; 317; 314 | 254; 247; 246 |
| No buffer is kept after a wide row, and neither an entry nor a run's block is copied to be finished | 255; 261; 258 | 195; 191; 203 |
| And the overlay has a large value once | 249; 256; 250 | 193; 186; 193 |

## A run to the end

With 4 million rows on eight very busy cores, all seven parts ran in ten minutes, and none of 303,803 rows compared was wrong. The voter peaked at 303 MB of its 256, in a part that we did not identify.
The run now prints its verdict and its peak after each part.

## On a capped disk

One run each, on eight-core virtual machines with 3,000 IOPS and 125 MiB/s, which Postgres shared. The build read ahead key by key. No row was wrong. Runs of 60 million rows, and of 40 million with a replica, filled the 32 GB disk.

| Millions of rows | 10 | 40 |
| --- | --- | --- |
| First copy, rows/s; written over kept | 148,000; 2.05 | 164,000; 1.83 |
| Served after `kill -9`, s | 5.7 | 6.0 |
| Longest wait after the copy; after that restart, s | 0.68; 0.84 | 0.49; 6.4 |
| Beside an insert; an update of a million rows, s | 31; 463 | 15; 306 |
| During `verify`; a deploy, s | 11; 106 | 10; 39 |
| A repair, rows/s; a tablet is served in, s | 26,000; 0.18 | 87,000; 1.3 |
| A new replica on the same disk serves; is filled; others' longest wait, s | 7.1; 103; 32 | |

The update led to [sweeps](../decisions/ingest/reading-ahead-of-a-commit.md#on-a-capped-disk). The waits during `verify` and a deploy are open, and were not profiled. Nothing gives the stream's reads and syncs priority over a copy's.

## After deferrals and the index in key order

`grown --capped --rows 10000000 --memory-mb 512 --seconds 30` at fbafacf1, on a quiet 32-core machine, under 25,000 changes a second. Each job ran once, with no earlier build beside it. The ids are now random, so the figures above do not compare.

| Job | Longest wait of other tablets, s | Target | Of the table's own reader, s | Target |
| --- | --- | --- | --- | --- |
| None | 0.41 | | 0.14 | |
| A backfill at 20,000 rows a second, for 10 s | 1.7 | 2 | **30.2** | 1 |
| A purge at that rate | 1.4 | 2 | **8.8** | 1 |
| One large update in key order | **2.5** | 2 | **101** | 4 |
| `verify`, at 316,000 rows a second, unfinished | **2.6** | 1 | 1.8 | |
| A deploy | **4.9** | 1 | 4.4 | |

A first copy ran at 156,000 to 162,000 rows a second, and moved 2.9 bytes for each that it kept. The voter's memory peaked at 528 and 549 MB, which is over its budget.

The run with the large update was cut off in its next job, and so gave no final verdict. The other two compared 165,000 and 82,000 rows with Postgres, and none differed. The deploy read no row in its 30 s, probably because `verify` had not ended, so its waits may be that job's.

**The table's own readers are the open problem.** They are held until the table has caught up. The disk moved about 100 MB a second during those jobs, of the 125 that it allows, and 98 with no job at all. So little is left for catching up, and [merges were what took it](../decisions/ingest/what-a-bulk-jobs-readers-wait-for.md).
