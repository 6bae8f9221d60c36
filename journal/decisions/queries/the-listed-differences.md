# The listed differences from the source

It follows [Claims as apps write them](claims-as-apps-write-them.md), which left a list of forms that were accepted and gave other rows than the source. Each of those has a test that failed without its fix.

## What a claim is in the source

A source has no claims, so something must stand for one. An app can bind the JSON value with its type, or take it from the token with `->>`, which gives text.
Where those two disagree, a query must give the rows of one of them, or fail. That settled each case.

| Form | Was | Now | Other options |
| --- | --- | --- | --- |
| The text of true | `'1'` where it granted, and `'true'` where it denied | `'true'`, also for an array's element. That deleted the flag which told the two places apart. | An error is louder for an app that relies on PowerSync's `'1'`, but it also fails `claim::text = 'true'`, which is right. |
| `1.5::integer` | 1, which neither binding gives on Postgres | An error, also after arithmetic | Rounding agrees with one binding, and differs from PowerSync Service in silence. |
| `true::integer` | 1 | The same, as for a boolean in both databases | |
| A denial by an array or an object | It missed, since the source writes spaces and sorts keys | It also looks under the source's spelling | To let the denial hold would also take rows whose own text looks like JSON. |
| MySQL: a denial by `"7up"` on a column of numbers | It missed the ban of 7 | It also looks under the number that the text starts with, or 0 | See below |
| MySQL: a denial by 0 on a column of text | It matches `'0'` | The same. MySQL matches every word only if the claim is bound as a number, and a test shows that it agrees for `->>`. | |

The lookup by a word's number costs every user one more key in each denial, and on MongoDB a ban of 0 would stop them all. So it is a fit, which a config gets only if it denies by a number of MySQL's.
Filing each denial's row under a marker of its type would fail closed on every source. But it doubles those rows, and each such table would be filed again at the upgrade.

## Values

| Form | Now |
| --- | --- |
| MongoDB: arithmetic on a short `Decimal128` | Exact, to 34 digits. No new tag was needed: of all numbers, only a `Decimal128` is synced as text. An element that `json_each` gives has no synced form, and stays a real. |
| MySQL: a selected choice among columns of several types | Refused, unless they are text, labels, members and integers. `hex` of such a choice and `nullif` of `json_extract` are refused too. |
| Postgres: `coalesce(price, '010')` | Refused, unless the constant is written as a `numeric` is |

## Seed 1323

A change to the generator had made this seed of the comparison with SQLite fail, and the change had been narrowed to avoid it. It was a bug. Under `NOT`, `list && parameter` tried the other spellings of *both* arrays'
elements, so a row's `'01'` matched the parameter 1, and the user lost a row. `=` and `IN` had been taught which side is the claim, and `&&` had not. Half of the seeds now have the broad substitution.

## The judge

| Excuse | Was | Now |
| --- | --- | --- |
| A numeric claim beside a member | Any missing row, for any uncast expression with `->>` | Only a row whose member is not written as its number is, such as 1.0 |
| NULL for NaN | In every type | Only where Postgres says that the column is a real |
| A word beside a number on MySQL | Not compared | Compared |
| A request that gets "is no number", against PowerSync's package | Not compared | It may lack rows, and may gain none |

The draws now also have the first rows and the totals of groups, under filters, and arrays and objects in the source's spelling. A group with a row that `status` names is not compared, since another row takes that one's place.
The comparison with SQLite puts `floor` around a claim that it casts to integer.

## What new seeds then found

Each round ran on the fixes of the one before. All but the last form here were found on MySQL.

| Form | Now |
| --- | --- |
| A constant of over 15 digits, chosen in place of a wide number | Refused |
| A denial by a member missed `"ann "` for the claim `"ann"`, which `utf8mb4_bin` takes for equal. So did `!=`. | Exact. It gave more rows. |
| `0 NOT IN claim`, for a list with a word | It grants nothing, as `claim != 0` does |
| `claim -> 'k' = 'true'` within a denial | Refused, as it was outside one |
| A denial by `"07"` or `"true"` took the rows of the members 7, 1 and 1.0 | Exact for 7 and 1. For 1.0, nodes stopped looking under the claim's number. A second reader saw that this lifts denials in mid-upgrade, since a leader of 0.4.1 files a member only under its number. So that was undone, and 1.0 is still denied. |
| `YEAR` in an order or a denial with a claim, or beside a choice that has one | Refused. The table had a row for the first, but under the type integer, which a year does not have. |
| A choice between a cast and a member, or a column that pads | Refused in a comparison |
| `round` of an exact number that is made of `1e2`, which is a real there | Refused |
| A date beside `coalesce(claim, 0)` | Refused |
| Postgres: `concat` of a range or another such type | Refused |

The last run, on the seeds from 60000, had 2 differences in 501,766 draws, which are the last two rows. The run before it had 5 in 502,194, and the code before this entry 7 in 501,850 under a looser judge.
So the rate falls slowly, and is not zero: a row of the table still admits more operands than were ever drawn for it.

## What stays

**MySQL's grants go by bytes.** That gives fewer rows, and never more.

| Option | Verdict |
| --- | --- |
| File rows under the loose spelling that denials use | It merges more than any collation does, as `ss` and `s`. That is safe for a denial, and a leak for a grant. |
| File them under the collation's weights | Only the leader has those, and every node must name the bucket. |
| Fold ASCII letters alone | Safe, but `é` and `e` still differ, and every bucket with a capital in its key is downloaded again. |
| A lookup from the loose spelling to each spelling in use | Exact under the default collation. It adds a lookup row to every synced row, for the commonest query of all. |
| Refuse it | `owner = auth.user_id()` is that query. |

Any of these would also give `josé@…` the rows of `jose@…` at an upgrade. MySQL does so too, but an issuer takes the two for different users. None was built.

**On MongoDB a string joins the ObjectId that it spells.** Within one document such a match fails the row, and `status` names it. Between two documents nothing sees both types, so typed keys could only drop the rows in silence.
That would empty the tablets of each app whose clients upload references as strings, which is the form in which they were sent them. The fix that is left is a type in each lookup's notes and a second bucket for strings. It was not built.
