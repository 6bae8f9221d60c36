# More forms are joined

Several common forms still took a bucket for each parent or share. They were found by writing a field-service team's queries and reading their plans.

| Form | Now |
| --- | --- |
| `doc_id IN my_shares` | A share, if the names suggest it or the stream says `join_at_ingest: all` |
| A user's own parents, found by `serial` or `order_ref` | The same |
| What lies beyond a parent that is not found by its primary key | The chain goes on, through up to three such tables |
| A parent with an array of users, or of children | A share for each element |
| A share or a parent with a time limit | Joined, with [deadlines](../holds/deadlines.md) |

`JOIN`, `EXISTS`, nested `IN` and an `OR` of two grants were joined already. A tree still takes a bucket for each unit. Stored configs are planned anew at each
start, so all this is a new language revision, and a stored plan stays as it was.

## Shares or memberships

| Option | Fault |
| --- | --- |
| Join every such subquery | Every table of an ordinary app keeps drafts, at two to three times the cost of ingest |
| Ask the source how many grants a user has | A new app has none yet. Not tried. |
| Join unless the names suggest a membership | Assignments, with 40 orders a user, would pay and gain nothing |
| **Join if the names suggest shares, and let `status` suggest the rest** | Chosen. A table with another name needs one key in the config. |

## Beyond a table that is not found by its key

Such a table can fall back to a bucket for a row with many children, which a request finds through the reverse lookup. That lookup was keyed by the next
parent, so the request had to list every parent, and the chain ended there. The reverse lookup is now joined too, and so is filed under the crew. Reading unique
indexes from the catalog would have made plain parents of some of these tables, but helps no column that merely happens to be unique.

Each chain has a reverse lookup of its own, and all follow the decision of the share's first one. Otherwise one that was deployed later could take a grant
for copied that is not.

## What still costs more than in 0.3.0

[The figures](../../measurements/figures-of-earlier-releases.md#parents-and-shares-before-04) are kept. Neither was fixed.

- `large-lookup`'s first copy is 2.5 times the CPU. Its profile is flat: no function has over 5% of the node's time, and each order costs three more writes to the row index.
  Leaving out joins by a tenant's claim would end that, and would refuse an organisation with over 10,000 customers.
- `turnover` sends 3.5 times the ops, but 1.4 times the bytes, since 0.3.0 listed buckets that came and went. Serving a user's first parents directly, as with shares,
  would end that. It would also take the first sync from 1.04 to 1.62 times that of a copied column, past its target.

Fieldline's ingest could not be counted in instructions, for want of counters. The pairs' ratios ran from 0.91 to 1.39. Ten shorter pairs gave 8% more (4% less to 22% more).
