# A long outage took the grants that lasted

## How it showed

With Postgres down for 11 minutes, a row with a year to go left the tablet together with one that ended after 625 s. During a hold it went after 26 s.
[Deadlines](../../decisions/holds/deadlines.md) were designed that way: a node can take only a whole bucket, and rows with different ends shared one.

## Options

| Option | Fault |
| --- | --- |
| The leader moves rows by its own clock while the source is away. A move changes nobody's rows, so that is safe. | It cannot publish in mid-transaction, without reserved ids or without a majority, and a held tablet gets no later op |
| A node sends a REMOVE of its own | The checksum is no obstacle, as we had thought: the op can carry 0. But if the source had extended the grant meanwhile, no PUT would follow, and the tablet would lack the row for good with a checksum that matches. |
| Never join such grants, or always serve a bucket for each end | Right, but 6,000 buckets take the stock SDK 14 s, and 10,001 are refused, on every day without an outage too |
| **Store each row in the bucket of its end as well, and serve that only when needed** | Chosen. A second copy of each such row. |
| The same with a third copy, by day | A user with 100,000 distinct ends would get about 2,000 buckets in an outage and not be refused. Every timed row would pay for that. |

Only the chosen one was built. The bucket of a row's end was there already, since the row moved to it for its last 10 minutes. It now goes there when it is
written, and the move is only a REMOVE from the common bucket. So a row that is never edited has as many data ops in its life as before.

The deadlines cannot list every end, since each session reads them. A second lookup does, behind a denial of the denial that takes the common bucket away.
Rows that never end have a bucket of their own and one copy. Listing that in the deadlines would save an empty bucket for each key, and cost a lookup row for each row.

## Holds

Three more things took rows early there, or late:

- The newest checkpoint does not grant the spares that the fallback needs, since its rows have moved on time. It is now asked with all its spares.
- A joined bucket is lost when any row leaves it, and a row leaves the common one as its end nears. Its spares then stand in.
- The fallback's next deadline shared the session's timer, which any later change of grants set anew. The hold now keeps its own.

A lookup that awaits an operator lets no download begin. A spare is exempt if the tablet has the common bucket, whose rows it repeats.

## Ends on the hour

Any end on the hour was near for 25 hours, so that a row for one day would be sent once. Ten crews with an end on each hour had 260 buckets. But a grant that lasts longer than
25 hours is sent twice in any case, so it gained nothing. The long stretch now applies only if the row's conditions do not yet hold 25 hours before its end. The
loser is a row with no condition on its start that is inserted in its last 25 hours: it is now sent twice.

## On real nodes, for 11 minutes

A tablet had 300 rows in each of three forms: their own grant, a parent's and a share's. A sixth each ended after 60 s, after 660 s, in an hour and in a year, and the rest never.

| Meanwhile | The first left at | It turned to the spares at | The second left at | Others lost |
| --- | --- | --- | --- | --- |
| Postgres was down | 65 to 67 s | 615 s | 665 to 667 s | 0 |
| Another table was held | 61 s | 61 s if joined, else 617 s | 662 s | 0 |
| The grants' own tables were held | 61 to 67 s | 61 s if joined, else 615 s | 661 to 667 s | 0 |

## What it costs

These are release builds before and after, alternately, at load averages of 80 to 135. The first table is the median of five first syncs of 6,000 rows in
`BENCHMARK=joins npm run benchmark -w testing/sdk`, in ms.

| Through | Before | As a multiple | After | As a multiple |
| --- | --- | --- | --- | --- |
| A copied column | 640, 246, 392 | | 495, 300, 453 | |
| Parents that end on the hour | 1,898, 1,052, 1,542 | 3.0 to 4.3 | 425, 414, 271 | 0.6 to 1.4 |
| Parents that end within 90 days | 1,532, 299, 475 | 1.2 to 2.4 | 579, 446, 438 | 1.0 to 1.5 |
| Shares that do | 2,640, 374, 531 | 1.4 to 4.1 | 626, 510, 781 | 1.3 to 1.7 |

Only the hourly row is beyond the noise. The second table is one node's CPU seconds, for 150,000 rows under 100,000 parents that end within 90 days.

| | Before | After |
| --- | --- | --- |
| Starting, and the first copy | 4.4, 4.7, 4.9 | 6.3, 6.1, 5.8 |
| An edit of every row | 3.1, 2.5, 3.2 | 4.6, 3.8, 3.6 |
| Every parent's end is put off by a day | 2.5, 2.6, 2.8 | 10.5, 10.4, 8.9 |

## What is left

A user with over 10,000 distinct ends under the keys that have come due is refused until the source is back, and keeps their rows as an offline tablet does.

A config that an earlier build stored keeps its plan, and so this fault, until it is deployed again. No release could store one.

## Tests

`time::a_long_outage_leaves_the_grants_that_last` was the known issue. `a_node_ends_filed_grants_on_time_and_takes_no_other` has lost its allowance for outages.
Holds: `a_held_tablet_loses_only_the_children_of_the_timed_parent_that_has_ended` and `a_tablet_whose_timed_grants_are_held_turns_to_their_spares_when_one_comes_due`.
