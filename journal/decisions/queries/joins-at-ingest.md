# Joins to parents and shares are kept at ingest

"The inspections of my crews' orders" made a bucket for each order. The stock SDK's time grows with about the square of its buckets: 15 to 31 s
for 6,000 rows that take 0.2 s in ten. Past 10,000 orders the user was refused.

## Two designs

| | Keep the join at ingest (chosen) | Merge buckets when serving |
| --- | --- | --- |
| Reading the store for an up-to-date reconnect, ms | 0.03 to 0.96 | 458 to 635 |
| Reading it for a first download, ms | 94 to 152 | 753 to 993 |
| Ingest | Two to five times the CPU for a joined row, and a second copy on voters | Unchanged |

That is one user with 100,000 parents and 150,000 rows, in five alternating runs of a release build on a busy machine. The commit "Prototype
merging buckets when serving" has the program. It does only what merging cannot avoid: it lists the members, adds up their heads and sorts
their ops. That alone is nine times the target of 50 ms. A cache of sums would have to follow every member on every node, and a member that
joins needs ops that no log has, with ids that all nodes agree on. So it was not built further, and it loses for single shares too.

## Keep outputs, not values

A parent's move puts its children again, so their data has to be somewhere.

| Option | Trouble |
| --- | --- |
| Fetch them from Postgres | It is ahead of the stream, so each move would hold the table's readers |
| Read them from the store | A child whose parent is closed is in no bucket |
| Keep the source's values, and run the rules again | They outlive renames and changes of type, and need the table's layout |
| Keep the outputs (chosen) | Each definition with other columns adds a copy |

A kept output, a *draft*, needs no schema. So children go on following their parents while their own table is held, and a revocation still
shows. Where queries give a row in different forms, all its outputs are kept, since a new copy must be followed by the later query's.

A row follows its whole chain by point reads, and is listed as a reader of each link on the way. Storing each level's joined result would save
reads, but needs a cascade in the right order, and a table that is its own parent's has none.

## Which tables to join

`crew IN (SELECT crew FROM members …)` and `doc IN (SELECT doc FROM shares …)` are the same SQL. Joining the first would copy every row for
each of a crew's ten tablets, or a region's thousands. Every node must get the same plan from the stored text, so the choice goes by column
names. A parent is then [checked against the source's primary key](../../bugs/ingest/bug-parent-key-that-repeats.md), since a wrong guess there cost rows.

Names still cannot tell `crews WHERE id IN my_crews` from `docs WHERE id IN my_docs`. So a share is decided row by row:

| Rule | Fault |
| --- | --- |
| Always copy | An organisation's row, with 100,000 members, is over the limit of one row's copies |
| Copy for the first N holders of a row | Ordinary memberships cost up to N times the writes |
| Copy only past a user's first 64 grants (chosen) | A heavy user keeps 64 small buckets |

A technician with 40 orders is then served as before, from shared buckets. A grant keeps the way in which it was first served, since switching
would send its rows again. What proves large goes back to its own bucket for all, so no size makes a shared row unreachable.

Children that name the table of shares directly stay unjoined. Joining them would keep drafts for every table of every app that syncs its crews
beside their rows, to help only users with thousands of crews.

## Holds

A lost parent is now a REMOVE in a bucket that is still granted, and a held tablet can be sent no later op. So a joined bucket that has lost a
row is withdrawn whole. Nodes cannot tell a lost parent from a deleted child, so both count. Joined queries therefore never share buckets with
unjoined ones. That also keeps the parents' own buckets through a conversion.

## What it gains and costs

**These are from a 32-core machine at load averages of 50 to 130,** with release builds of the join alone and of the commit before it. Trust
the CPU times more than the waits. The first table is one run of `BENCHMARK=joins npm run benchmark -w testing/sdk`. CPU is that of all three voters.

| | The crew is copied into the row | Through the parent | Shared one by one |
| --- | --- | --- | --- |
| The stock SDK's first sync of 6,000 rows, five times, ms | 477 (364–1,440) | 547 (261–3,294) | 870 (469–1,908) |
| The same against a debug build, at a calmer moment | 233 (165–348) | 198 (186–262); unjoined, once, 14,732 | 245 (241–250) |
| An up-to-date reconnect with 150,000 rows and 100,000 parents, CPU ms | 2.3 | 2.7 | 4.9 |
| The first copy of those, CPU s | 2.5 | 8.7 | 12.8 |
| An edit of every row, CPU s | 1.9 | 5.0 | 7.9 |
| Every row goes to another crew or user, CPU s | 3.2 | 7.0 | 15.4 |

Fieldline's config has nothing to join, so it pays only for the checks. In seven pairs of
`bucketsync-fleet bench --launch 3 --only ingest,wave --away-nights 1 --wave-seconds 4 --steady-seconds 2`, ingest took 9.73 CPU seconds (8.49–13.65)
against 9.68 (8.62–13.72), and the wave 6.63 (5.94–7.11) against 6.96 (5.65–8.65). The wave's p99 ran from 73 to 4,784 ms, against 50 to 5,014. It was
higher in five of the seven pairs, which [a quiet machine](#on-a-quiet-machine) did not bear out.

Users with few grants lose. In the scenario `turnover`, a commit sends 840 to 990 ops where 0.3.0 sent 318, since a closed order is now REMOVEs and not a
bucket that goes. In `large-lookup`, the first copy took 2.1 CPU seconds against 0.38, before links counted equal results.

## On a quiet machine

These are release builds of fd7b372 (0.3.0) and 7d86677, on a 32-core AMD EPYC virtual machine that ran nothing else. Every run passed its checks.

The Fieldline command above ran six times, in this order, with 7d86677's simulator and no warm-up. **The pair compares whole versions, and not
the joins alone.** The store, ingest and serving changed too, so a gain there could hide a cost here.

| Pair | Build | Ingest, CPU s | Changes/s | Wave, CPU s | p50, ms | p99, ms | Longest, ms | The machine's CPUs waited for their host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | fd7b372 | 12.72 | 156,100 | 8.60 | 16.4 | 27.3 | 31.6 | 0.17 |
| 1 | 7d86677 | 14.16 | 159,300 | 8.39 | 16.3 | 26.6 | 32.0 | 0.71, with the joins' benchmark that followed |
| 2 | fd7b372 | 17.75 | 139,100 | 9.47 | 17.7 | 28.4 | 34.0 | 3.67 |
| 2 | 7d86677 | 18.11 | 142,600 | 9.38 | 17.0 | 28.8 | 40.2 | 3.74 |
| 3 | fd7b372 | 15.51 | 149,700 | 8.97 | 16.8 | 27.4 | 36.6 | 1.43 |
| 3 | 7d86677 | 14.71 | 146,900 | 9.24 | 17.0 | 27.4 | 36.1 | 1.65 |

The wave's CPU and p99 differ by at most 3% in each pair, so they meet the target of 5%. Ingest's CPU was 11% more, 2% more and 5% less. Its
median is 5% less and its sum 2% more, but 0.3.0's own runs differ by 40%, in step with the wait for the host. Three pairs cannot settle 5%.

The joins' benchmark ran once, in two minutes. It takes the forms one after another, not alternately.

| | The crew is copied into the row | Through the parent | Shared one by one |
| --- | --- | --- | --- |
| The stock SDK's five first syncs of 6,000 rows, sorted, ms | 137, 143, 152, 152, 221 | 147, 156, 158, 170, 194; unjoined, once, 14,148 | 226, 238, 246, 247, 268 |
| An up-to-date reconnect with 150,000 rows and 100,000 parents, the mean of 1,000, CPU ms | 2.50 | 3.85 | 6.60 |
| Its bytes | 1,630 | 1,636 | 9,975 |
| The first copy of those, CPU s | 2.79 | 8.64 | 14.07 |
| An edit of every row, CPU s | 2.29 | 8.78 | 12.29 |
| Every row goes to another crew or user, CPU s | 6.03 | 10.81 | 18.38 |

The first sync's targets are 1.5 times the copied column's, and twice for shares. Even the slowest syncs meet them, at 1.28 and 1.76 times its median.

## Wrong guesses

- **A link listed its rows.** `customers WHERE id IN (SELECT customer FROM orders …)` has thousands of rows that grant the same. They filled the
  link, and each placed the customer again. It now counts distinct results.
- **A draft of an unknown query could be dropped.** After a takeover, tidying ran before the repair, removed 598 rows, and the repair put them
  back. Such a definition is now left alone until its repair.
- **A row in no bucket cannot differ.** `verify` missed a deleted orphan, whose draft would have been served once a parent came.
- **`explain` needed only the row's buckets.** A child of a closed parent has none, so the search for near misses follows the hops too.

## What is not done

Links are read on the ordered stage, one at a time, so a row index that outgrows memory will wait for the disk there. Editing a parent's
condition used to cost one new lookup. It now edits the children's definition, which gets new buckets if they are over a million rows.
