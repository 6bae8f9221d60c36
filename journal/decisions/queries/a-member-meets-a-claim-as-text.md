# A JSON member meets a claim as text

It follows [The last rare forms](the-last-rare-forms.md), which left this open.

## The problem

`doc ->> 'k' = auth.parameter('k')` filed the row under the member's JSON value, with true as 1. So the claim true got the rows of 1, and `"7"` missed 7. The source compares texts.
On 510,395 new draws, 110 queries differed from their source, and this was the largest kind.

## Options

| Option | Judgement |
| --- | --- |
| Refuse it | It is an everyday form. |
| Cast both sides in the compiler | The compiler knows no source, and MongoDB's members have types. It also changes fingerprints, so a stored config would go on leaking until its next deploy. |
| File the text, and leave nodes alone | A numeric claim would find nothing. |
| File the text and the number | Each such row is stored twice, and true still finds 1. |
| **A fit: the row is filed under the text, and the node looks for the claim's text** | Exact, and stored once. A leader fits a stored config by itself, and repairs only the rows whose member is no string. |

Queries of one stream can share buckets, so one parameter can be a member in one query and an integer column in another. The grant is then repeated, once for each form.

A denial needs no fit. Where only requests look a key up, the node already tries each spelling of the claim, so the row is filed under its text alone. That ended the denial of 7 by `"07"`.
The first version also dropped 1.0 for the claim 1, which MySQL denies. A fraction is now filed under its number too.

An array's true is still filed as 1, since tagging every element would cost each row with a list. A boolean claim beside an array is an error instead.

The fit to MongoDB was one flag for the whole config, so beside MongoDB a SQL source was asked for `[true]`, where it files `[1]`. The fit now names the tags that read documents. Two sources' fits are joined, where the first used to win.

## The other forms

| Form | Now |
| --- | --- |
| MySQL: a denial with a collation, and a claim of another type | Exact. Only the claim's own spelling was looked up loosely, so `name NOT IN (SELECT … WHERE org = claim)` let `Ann` past a ban on `ANN`. |
| MongoDB: two denials | Exact. A binary in a subdocument counted as an absent field, which put every NULL beside it in doubt. |
| MongoDB: `/` of a wide `Decimal128` | 34 digits, as in the source |
| MongoDB: the order of mixed types | BSON's. A subdocument or an array fails its document. |
| MongoDB: a computed number against a boolean claim | Goes by types |
| MySQL: a JSON null in arithmetic; a member's padding in an order or through a function | Exact |
| A denial by the claim `"Infinity"` | Finds the real |
| MySQL: `json_extract` beside anything but a constant; choices and lists that mix a member, a cast and a column; choices among times; `IS NULL` of a `NOT NULL` date in a denial; `TIME` or an order of `YEAR` with a claim | Refused |
| Postgres: a choice whose constant the source would convert; `nullif` of an integer and a real; an order of a time with a bare parameter | Refused |
| `lower(jobs.schema())` under the collation C | Refused in filters and selected values too |

## Changes to the judge

Three differences were the judge's. It now binds a claim of over 15 digits as a number, since MySQL rounds one that is bound as text and takes two ids for one. It takes NULL for a real's NaN, and 0 for -0, as tablets
get them. And a numeric claim beside a bare member counts as one of another type, so it may miss 1.0 but never gain a row.

## What is left

Each round of new seeds found forms that the last had not: 110 in 510,395 draws, then 14 in about 244,000, and 15 and 12 in two runs of about 328,000. The last run, on the seeds from 30000, had 7 in 501,850: 6 on MySQL, 1 on Postgres and none in 92,000 on MongoDB. Those are open. Most are choices or lists that mix types, since a row of the table admits a
whole class of operands that was drawn only in part. Admitting a choice only if all of its values have one type would end that. It was not tried.

On MongoDB a string still joins the ObjectId that it spells. Typed keys can now be built as members are, by position. But they would silently take rows from apps whose clients upload references as strings, and lift such apps' denials.
