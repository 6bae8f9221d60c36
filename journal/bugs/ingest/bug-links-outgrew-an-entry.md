# Links outgrew an entry, and ingest stopped for good

Found by a model, in an independent test of large rows and statements.

## How it showed

- A promotion listed 9,000 products, each of which 100 stores carry. The row has 36 kB, and needed an entry of 79 MB. Each leader met it again in the WAL.
- 1.1 million orders in four joins left a time window together. The node wrote 30 GB, and then needed an entry over the limit.
- One commit moved 6,000 parents of one row, and nobody got a checkpoint for 41 s.

## Causes

A link is stored whole, with its count of readers, and all the links of one row went into one entry. Each entry also listed every changed link, and
due rows were all placed before any link's readers, so that list had no bound. And a row was placed again for each of its changed links.

## Options

| Option | Verdict |
| --- | --- |
| Leave out a row whose links are too large | Its links can grow after it was let in, and its deletion cannot be refused. |
| A key of its own for each count, and for each changed link | Smaller, but a leader of 0.4.0 would read no readers, and leave children behind during an upgrade. It does nothing for a row that is a member of many links. |
| **Move a row's marks a megabyte of links at a time** | Chosen. The record says just where the row is known, and an existing kind of mark lists it as unfinished. No format changes. |
| Place the row again for each such step | Simpler, but each step would follow all its links. So the leader remembers the move, and only a new leader places the row again first. |
| Work links off between due rows | Not enough: a link's readers can be due parents themselves. |
| **A stack of passes** | Chosen. 10,000 waiting links interrupt whatever pass made them. |

A pass takes its links all at once, so a row that it has placed has followed them all, and is skipped. A repair lets the links of a whole step gather for that. A cluster that is stuck has a list of almost 64 MB. That
is worked off first, and not written again until it has halved.

For 140,000 orders that expire together, a node now writes 104 MB where it wrote 508, and 529 MB for 500,000 (single runs).

## Cost

A row's record names each link that it reads, so there is a new limit of 250,000 of those. The stuck list takes about 130 MB of memory once. If a share were closed
within its first 65,000 links, the list would be written again and might still not fit.

## Tests

In `bounds`: `a_row_may_read_more_links_than_an_entry_holds…`, `parents_that_expire_together…`, `a_list_of_links_that_has_outgrown_an_entry…`, `a_commit_places_a_row_once…` and `a_repair_does_not_place…`.
