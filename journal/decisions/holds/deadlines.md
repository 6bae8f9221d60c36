# Nodes end the grants that ingest has filed

`WHERE who = auth.user_id() AND until > now()` is a grant, but its row stayed on tablets for as long as Postgres was away. Only a lookup could be
ended by a node's own clock. For the same reason a share or a parent with a time limit could not be joined, and took a bucket each.

## Options

A node can take a bucket away, but not a row: it has no op for that, and the checksum would not match.

| Option | Fault |
| --- | --- |
| A bucket for each end | A tablet's cost follows its grants again |
| Take the whole bucket away when any of its rows is overdue | A failover of ten seconds, or one large commit, empties every bucket that has one expiring row. All of it is then downloaded again. |
| Look for overdue rows only while the source is late | A session would need the source's clock of each definition, which differs during a hold, and all sessions would read at once when an outage began |
| Index the ends by slots of time, which a node looks up as they pass | After a long outage, a lookup for each slot since. Covering them with a few ranges costs about eight writes a row. |
| **Move a row to a bucket for its end shortly before, and keep coarse deadlines for the rest** | Chosen. A row is sent once more. |

Only the last was built. It needed nothing new in ingest or in a session. The near end is one more part of the bucket's key, which depends on the
clock as any key may. The deadlines are a lookup, and the route to the common bucket is a denial by it. Both pass through joins, so a parent's near
end takes its children along.

## The numbers

| Choice | Why |
| --- | --- |
| Near for 10 minutes, in steps of 4 s | At most 150 buckets for one key, and with the grace of 5 s a row is at most 9 s late |
| Near for 25 hours if the end is on the hour | `day = current_date` would otherwise send every tablet its whole day again at 23:50 |
| Deadlines rounded down to 5 minutes within a day, and to 12 hours within 100 days | Under 500 distinct results, whatever the number of rows |

A wrong guess on paper: to round a deadline down by the same 10 minutes. It could then lie a moment ahead of the source's clock, and a stall of 5 s
would have taken the common bucket. With half that step, an outage of under 5 minutes never costs another row.

## What counts as a grant

A row that everybody gets alike is granted to nobody. `due >= current_date` in a crew's bucket is a window, and treating it as a grant would move
every such row once and give it three more writes. So a synced row counts if it is tied to the user's own id and ends at the present, or is tied to
anything and ends at `now()` itself. Late windows and masks show a user nothing that they did not have a moment before.

## Tests

`time::a_node_ends_filed_grants_on_time_and_takes_others_only_after_minutes` tries six forms at every pair of about 60 times for the two clocks.
`time::filed_grants_end_while_the_source_is_away_and_the_other_rows_stay` stops Postgres under real nodes, and the random test of time has four more forms.

`explain` at first gave a reason for the route to the near buckets too, such as that `about_now(…)` is not true, for a row that was merely another crew's.
It now leaves that route out for a row that is in no near bucket.

## On real nodes, for 11 minutes

Each of three forms had a row that ended after 40 s, one after 625 s, and one after a year.

| Meanwhile | The first left at | The others |
| --- | --- | --- |
| The leader was killed three times, twice just before an end | 40.3 s | The second at 625.3 s, and the third stayed |
| Postgres was down, and the leader was restarted | 46.5 s | Both at 610.6 s. The third came back with Postgres. |
| Another table was held, or the rows' own | 40.4 to 46.6 s | The joined ones left at 26 s, when the second moved. The synced row's own left at about 422 s. |

So the row with a year to go left in every long outage. That follows from the choice above, and was a known issue until [spare copies](../../bugs/holds/bug-a-long-outage-took-lasting-grants.md).
