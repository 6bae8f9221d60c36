# Comparing drawn queries with the real sources

## The problem

The seeded test of 0.4.1 passed, while each new tester found a query that leaked. It drew only conditions on one row, under one seed, and only in the one
dialect whose NULL was SQL's. It read no claim, compared no value, and excused every missing row after any warning about types. Three expected failures
accepted any failing `assert_eq!`. The new test, on that same release, found that 8,903 of 48,708 queries differed. With SQL's NULL, 4,519 still did.

## The design

A model that wrote none of the compiler wrote the test. It is in `crates/bucketsync/tests/meaning/random`.

| Question | Options | Choice |
| --- | --- | --- |
| When may a row be missing? | After a warning, as before. Never. By a second query. | A second query. The first hides any loss beside a warning. The second fails on a token that lacks a claim, which no deploy can refuse. So each drawn condition knows whether it stands under a negation, and has a stricter spelling in which only the excused comparison is decided against the user. The tablet's rows must lie between the source's two answers. |
| What is a claim to the source? | A typed constant, or a quoted one | Typed if it has the column's type, and otherwise quoted, as an app would bind it. Text that spells no number has no answer beside a number, although MySQL would read it as 0. |
| What is NULL to MongoDB? | `find`, which has two truth values; an aggregation | An aggregation in which a truth is 0, ½ or 1, so that `AND` is `$min`. MongoDB still judges every comparison. |
| What is a wildcard to the source? | Real schemas; halves of one table | Halves under other names. The source's query always ties the tenants, so an untied join must be refused. |
| How is MySQL asked? | The `mysql` program for each query; four connections | Connections. 500,000 queries now take a few minutes. |
| How does an open difference keep CI green? | Stop drawing it; count it apart | Count it apart. A kind of difference covers only what it can explain: values alone, or the answer to a second question. Two kinds cover any query with their form. Rare ones are listed query by query. |
| What stops a compiler that refuses everything? | A share of the draws | That, and lists of everyday forms, each of which must be served exactly. Those on one row are also drawn in combinations. |

## Wrong guesses

- A constant drawn from a column's values, and compared with a claim, has no column to give it a type. Such pairs differed for no fault of ours. Those constants now have the claim's type.
- MySQL's `MEMBER OF` is no judge of `IN` an array: it has no collation, and is NULL for NULL in an empty array.
- `length` is sent to MySQL as `char_length`, so the draws cannot show that MySQL counts bytes. A query by hand did.
- After an upgrade, twelve valid queries seemed to be held against the verdict of `validate`. They shared their buckets with refused ones. Alone, none was held.

## What it found

Besides the draws, 809 queries were written by hand and run on real nodes. 633 of them were also served by 0.4.1 and upgraded. No bucket was stale afterwards.

| Stage | Differences in 48,708 queries |
| --- | --- |
| 0.4.1 | 8,903 |
| NULL as the source means it | 4,348 |
| [The closed table](../queries/one-closed-table-of-types.md), as first written | 2,390 |
| Its later fixes | 2,127, of which 54 are of no known kind |

The draws changed a little between those runs, and only the last counts grants that compare bytes.

Among the leaks that were then fixed: a NULL element of an array was ignored under `NOT`; edition 1 read a JSON null as text; a boolean as text was `1`;
a denial missed a MongoDB date that a claim spelt otherwise; and a client's parameter lacked the rules that a claim had.

## What is still open

At 3f1067eb, the new seeds 8000 to 8043 drew 535,788 queries in two runs side by side, which took under two minutes. **23,928 of them differ.**
Of the rest, 182,803 were refused, the source had no answer to 13,117, and 303,866 gave just its rows. 12,074 lacked rows by an excuse: a claim of another type (3,671), a denial whose
claim is missing (132), an order between two of MongoDB's types (3,898), or a failed row that `status` names (4,373). No everyday form on the lists was refused.

| Kind | Extra rows | Missing rows | Another value |
| --- | --- | --- | --- |
| A selected value is computed as PowerSync Service does | | | 12,089 |
| MongoDB's booleans are numbers, its ids are text, and its binaries and subdocuments have no order | 5,003 | 3,186 | 1,003 |
| A grant compares MySQL's text by bytes | | 893 | |
| A grant misses another spelling, such as 7.00 or a JSON number | | 775 | |
| Element 0 of a JSON scalar | 40 | 77 | 28 |
| MySQL's `json_extract` | 30 | 36 | 22 |
| Rare forms | 139 | 569 | 38 |

The draws mix types far more often than apps do, so these counts are no measure of how often users meet them. The first four were left on purpose, and [the table's entry](../queries/one-closed-table-of-types.md) has its side.
The tester's view is that each is still a wrong answer, which a refusal could end. Most rare forms are on MongoDB: a string ordered against a constant that looks like a date (425),
the constant `'true'` beside a boolean member (101), and a field ordered against a claim of another type (81, nearly all extra rows).
`known_issues.rs` has an example of each kind, and of the commoner rare forms, with its exact difference.
