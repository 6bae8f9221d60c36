# What joins and midnights still cost

Two scenarios [were worse than in 0.3.0](../decisions/queries/more-joins.md), and still are. All figures are of release builds, run alternately at load averages of 80 to 200, with
`bucketsync-fleet scenario --scales 1`.

## `turnover`

| For each commit | 0.3.0 | Joined |
| --- | --- | --- |
| Ops sent | 330, 327, 374 | 966, 954, 929 |
| kB sent | 204, 203, 232 | 235, 232, 226 |
| CPU ms | 19.1, 19.2, 21.6 | 24.1, 23.7, 21.9 |
| A bystander's worst wait, ms | 319, 140, 179 | 1,537, 2,152, 655 |

A commit gives out 500 rows and takes back 500. In a bucket that stays granted, that is 1,000 ops for tablets that skip no commit, so the joined plan is at its floor. 0.3.0
sends at most 500 ops, and names 1,000 buckets that came or went, which the count leaves out. No join can meet a target in ops. In bytes the gap is 14%.

The wait is the real loss: at 80,000 changes a second, the ordered stage falls behind on a busy machine. Its profile showed a range scan for each deleted parent, though
the same commit had deleted all its children. A link now leaves the backlog with its last reader. In four later pairs, the CPU ms went from 20.5, 21.9, 23.9 and 24.4 to 19.0, 19.1, 21.7 and
20.5. Both builds kept up in those runs. Two copies of one build differed by up to 14% at a busier moment, so the gain is likely and not proven.

## `large-lookup`

The first copy of 100,000 orders takes 0.81, 0.84 and 1.05 CPU seconds, against 0.39, 0.41 and 0.39. That is 4.5 µs more for each order, which reads and writes a link and
keeps a draft. This is no floor, and nothing was tried.

## A midnight of a million rows

`cargo bench -p bucketsync --bench scale -- midnight 1000000 8`, three times:

| | CPU s | Others wait, s |
| --- | --- | --- |
| One commit inserts them, twice a run | 13.1 to 16.1 | 8.1 to 12.2 |
| One commit deletes them | 8.1, 8.8, 9.8 | 8.4, 8.7, 9.3 |
| They leave at one edge | 9.1, 8.4, 8.8 | 13.4, 12.8, 8.4 |

Three more runs, at load averages of 50 to 100:

| | CPU s | Others wait, s |
| --- | --- | --- |
| One commit deletes them | 9.0, 9.1, 9.4 | 4.6, 5.1, 6.1 |
| They leave at one edge | 7.7, 7.6, 8.0 | 3.1, 4.6, 3.5 |

The edge took less CPU than the commit in five runs of six, and delayed others less in four. The other two waits were half as long again, on the busier machine.
