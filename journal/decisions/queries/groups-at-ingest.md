# The first rows and the totals of each group are kept at ingest

On three real schemas, a new user's first wish was "the last 50 messages of each channel". That is 1,100 rows. The choices were to sync 64,456, to keep a
table by a trigger that cut Postgres's inserts to under half, or to have a bucket for each row.

## Where the group is worked out

| Option | Trouble |
| --- | --- |
| When serving: cut each bucket to its first N | Checksums and op ids are the bucket's, so each node would need ops that no log has. A row that leaves needs a REMOVE that nobody wrote. |
| Ask the source for the next row when one leaves | The source is ahead of the stream, so each delete would hold the table's readers. It also needs an index there. |
| Keep N and some spare rows | A delete of more than the spares still has to ask the source. |
| Keep every row's draft in the row index (chosen) | Voters hold a second copy of the synced columns, as they do for joins. |

The choice makes a group one more reason for a row to be *placed*, beside a join and the clock. A row's record lists its memberships, and the one function that
writes a placed row moves them. So first copies, repairs, `TRUNCATE`, a change of key, a window of time and the tidying after a deploy needed no code. The
randomised test passed on its first run that got past binding.

Totals use the same membership. The row of totals is a record of a made-up table, so it follows joins, has a subkey and is counted by `verify` as any row is.

## How a group is kept in order

| Option | Trouble |
| --- | --- |
| The ordered index, with the sort key in its 128-bit keys | A time and a UUID do not fit. With a prefix, ties in it cost time in proportion to their number. |
| One value for the whole group | Each change rewrites all of it. |
| One tree and a cutoff, at or below which rows are shown | In the usual order, newest first, every new row is below the cutoff. A commit of 5,000 posts would put and remove 4,950. |
| One tree with counts in its inner pages | Each change rewrites the whole path. |
| Two B+ trees, of shown and of hidden members (chosen) | A row that changes sides is in two pages. |

None of the losers was built. Pages are values of the row index, so the log, the archive, transfers and `erase` cover them with no new file.
A child's key in an inner page is a live entry, and not the usual shortest prefix, since a prefix of a deleted row's value would outlive an erasure. Pages are never merged.
That can leave a page with one entry, but it adds no depth.

## When a group is settled

A changed group waits in the backlog of links, which already stores itself in each entry, is paced by the log and holds checkpoints. A member keeps its side until then, so
an edit of a shown row is one op, and a commit of 5,001 new posts to a channel of 50 is 102. A new member is shown at once if that leaves at most one too many, which spares a
single insert a third write.

The first version settled after each chunk of a copy, and wrote a group's header and pages at each change. Two changes followed, and were timed only together:

- Groups of definitions that are not served wait until the copy has read its table, and the deploy waits for them. This does nothing for totals but save their ops.
- A group stays decoded until its entry is sealed, and its entries have 5 bytes of the row's key in place of 16.

| 500,000 posts in 1,000 uneven channels | First copy | Its CPU | CPU for an insert | First sync of 2,500 rows |
| --- | --- | --- | --- | --- |
| Every row, plain | 1.0 to 1.8 s | 4.4 to 5.0 s | 12 µs | |
| The same rows by a plain column | 0.6 to 1.0 s | 1.3 to 1.5 s | 11 to 17 µs | 14 to 32 ms, 2,501 ops |
| The last 50, first version (one run) | 12.1 s | 21.7 s | 57 µs | 16 ms, 2,551 ops |
| The last 50 | 6.7 to 7.1 s | 10.7 to 11.7 s | 48 to 55 µs | 15 to 30 ms, 2,551 ops |
| Totals, first version (one run) | 7.6 s | 13.9 s | 41 µs | |
| Totals | 5.1 to 6.8 s | 9.7 to 11.3 s | 34 to 42 µs | |

These are three alternating runs of `benches/groups.rs` on one node, built at `opt-level = 1` with debug assertions, on a machine with a load of 35 on 32 cores. The CPU is the whole node's.
With all of 1,000,000 posts in one channel, an insert took 42 to 57 µs, so a group's size hardly counts.

**The first sync meets its aim of 1.2 times within the noise. The other two aims, of twice a plain change and twice a plain copy, are missed:** by this build an insert takes 3 to 5 times
the CPU, and a first copy 4 to 7 times as long as one of every row, or about 10 times as long as one by a plain column. An insert does twice the ops, so twice is also about its floor.
The profile is flat: no symbol has over a twentieth of the ordered stage, which does all of the placing on one thread. A joined row was measured at two to five times a plain one, and pays the same
toll. The next step is to encode a row's drafts and marks on the workers, and to bulk-load a copy's trees from a sort.

## On a release build

These are three runs of `benches/groups.rs 500000 1000`, at a load of 100 on 32 cores, so only CPU times count. The two builds ran side by side.

| CPU | First copy, s | An insert, µs | A row of a large delete, µs |
| --- | --- | --- | --- |
| Every row, plain (one run, under `perf`) | 3.2 | 10.6 | 5.6 |
| The same rows by a plain column | 0.83 to 0.95 | 6.2 to 6.8 | 3.6 to 5.4 |
| The last 50 | 6.7 to 8.2 | 31 to 41 | 14 to 17 |
| The last 50, with groups cached | 7.9 to 8.4 | 35 to 47 | 15 to 17 |
| Totals | 7.5 to 8.0 | 21 to 30 | 7.6 to 9.4 |
| Totals, with groups cached | 6.6 to 7.1 | 26 to 29 | 6.2 to 10 |

**Optimising does not close the gap.** Against the plain column, an insert takes 4 to 6 times the CPU and a first copy 8 times. That column drops nine rows in ten on the workers, and a group has to store
them all. Against every row, the ratios are 3 and 2.5.

A flat profile put a quarter of the ordered stage in reads of the row index, and the guess was that each entry read its groups again. The commit "Keep busy groups decoded between entries" cached them with
their last pages. It saved a tenth of a first copy of totals and nothing else, so the next commit removed it. Call graphs of that build showed why. Of the ordered stage, which is 58% of the node's CPU for the last 50:

| Part | Share |
| --- | --- |
| Settling, which is mostly showing or hiding one member at a time | 34% |
| Inserts into the trees | 15% |
| Sealing entries, half of it writing groups | 13% |
| Point reads, within the above and for each row's record | 25% |

The call graphs put most reads in the records and drafts of rows that change sides, and in pages that the last entry had not used. No part is large enough to reach twice by itself. What stands in the way is that all
of it runs a row at a time on one thread. A copy would have to sort its members and bulk-load the trees, and settling would have to read a group's turns together.

## What is refused, and why

- **A grant that cuts through a group.** One group serves all its readers, so each key of the bucket must be decided by the group, or have one value for a request. The sides of an OR must pick the same rows.
- **Joins in FROM.** The compiler takes queries for sets of rows, and a count is not.
- **Text under a collation.** The rules know which texts a collation takes for equal, and not its order, which also changes with the source's libraries. `hex(…)` sorts by bytes.
- **Sums of reals.** The source's own answer depends on the order of addition. Other sums are kept in decimal, so taking a member out leaves no residue.
- **Totals with no GROUP BY.** SQL gives a row with a count of 0 to a user who has no rows, and no bucket can.
- **Tables with no key.** Identical rows share one record and a count, which several paths change without placing the row.
- **Taking over buckets.** A takeover repairs the tables that differ, and cannot tell which totals do. So a grouped query has a definition of its own, and an edit gives it new buckets.

## A wrong guess

`verify` was expected to cover groups by itself, since it compares drafts. But it looked only at the drafts that a row should have. A counted row that should have none is in no bucket
either way, so it passed while its total was wrong. `verify` now reports such rows. It checks a group's trees and its row of totals, but does not add up the sums again.
