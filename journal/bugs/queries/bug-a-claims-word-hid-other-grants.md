# A claim that was no number hid other grants

Since text against a number came to count as a number, a claim such as `"x"` made the comparison fail. What that failure took with it depended on the
plan: `claim < 3 OR other = 1` gave nothing if both sides were one expression, and gave rows if they were two branches. In a denial it denied even where
the subquery had no row. Nobody got a row that they should not have, but the oracle in SQLite could not say which rows were right. It had become an
upper bound for such configs, and a second run with numeric text stood in for the lower one.

| Option | Fault |
| --- | --- |
| Teach the oracle the planner's order | It would no longer be independent |
| Let the comparison be NULL | `NOT` takes NULL as false, and a denial would lift |
| **Let it be whichever of true and false grants less** | Chosen. That follows from the query's text alone. |

Where the comparison is used as a value, it still fails. A client is still told why, since the failing input is kept beside the test.

The generator now tracks its negations, and `against_sqlite` compares exactly again, in one run.
