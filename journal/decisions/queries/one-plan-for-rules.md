# One plan for both rule languages

## The problem

A rule relates rows to users, but the leader sees rows with no user, and a serving node sees users with no rows. There
are two languages for rules, and streams allow joins, nested and correlated subqueries, `json_each` and any mix of `AND`
and `OR`. The failure to fear is a condition that gets lost on the way: nothing crashes, checksums match, and a user has
rows that are not theirs.

## Options

1. **A list of recognised query shapes,** each with its own evaluator. Not built. Each new shape is a new place to drop a
   condition, and their combinations are where the bugs would be.
2. **Run SQLite for expressions.** Not built. It does not help with the hard part, the cut, and its `NOT`, `upper` and
   reals as text are not those that existing configs were written against.
3. **One general cut.** Built. Only the set of result rows matters, so joins, subqueries and `IN array` all become "one
   more source, and conditions on it". `OR`s that span sources are multiplied out. In each branch the synced table is
   keyed by its side of its equalities. Every other table becomes a lookup, keyed by its equalities with what is known so
   far. A test ends up in exactly one filter, key or step; the planner asserts that none is left.

A bucket definition is the same thing with the cut drawn by hand, and needs only a small module of its own. The general cut also
accepts `EXISTS`, and inequalities between a lookup's row and an input, with no code for either.

## How it was judged

Random configs and tables, with each user's rows compared against the same queries in SQLite 3.55
(`RULES_SEEDS=60000 cargo test -p bucketsync-rules against_sqlite`; the default is 2,000 seeds).
With 60,000 seeds for each language there was no difference; 104,382 requests to streams and 70,260 to bucket definitions
got rows. Random expressions, compared by value on four rows each, found one: `replace(x, '', NULL)` is `x` in SQLite.

To see that the comparison can fail, six faults were put in, one at a time:

| Fault | First seed that caught it |
| --- | --- |
| a NULL key matches a NULL | 0 |
| `1.0` and `1` are different keys | 0 |
| `NOT` does not swap `AND` and `OR` | 1 |
| a second use of a bucket parameter is dropped | 3 |
| queries share a bucket though other users reach them | 4 |
| the second equality on one column is dropped | 70 |

The last is the pattern `c = subscription.parameter('x') AND c IN (SELECT …)`, where the dropped half is the access check.

Two things went wrong with the test itself. The first leak that it reported was none: in edition 1, `->>` gives a JSON
null as the text `'null'`, and `'null' + 1` is 1. The oracle did not know that, so the random bucket definitions now set
`fixed_json_extract`. And its own guard against empty answers failed, at 1,604 requests with rows out of a wanted 2,000.
The tables were made fuller, which gave 2,305.

The yaml examples in PowerSync's documentation were a second check, of what is accepted. Of the 140 that its compiler
(`@powersync/service-sync-rules` 0.38.1) takes, 139 compile here. The other selects `project_id` from a `json_each`,
which has no such column.

## Speed

The plan is a tree that is interpreted, with column names bound to indexes once. The guess was that it might need
bytecode. It did not, so none was tried. One thread of a shared 32-core machine under load, best of 7 rounds,
`cargo run --release -p bucketsync-rules --example speed`:

| Work | Time | Rate |
| --- | --- | --- |
| a 309-byte row: filter, key, write JSON | 542 ns | 1.8 million/s |
| the same with a `->>` | 699 ns | 1.4 million/s |
| the same into three buckets, by an array | 932 ns | 1.1 million/s |
| reduce a request to what queries read | 755 ns | 1.3 million/s |
| resolve 40 buckets through two lookups | 13.1 µs | 76,000/s |

A row takes no allocation unless it expands an array or computes new text. A connection keeps 140 bytes for a user id
and one claim, however large its token. `tests/allocations.rs` holds both.
