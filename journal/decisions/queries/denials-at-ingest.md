# A denial by id is kept at ingest, and a subscription fails alone

`crew IN my_crews AND id NOT IN (SELECT doc FROM bans)` took [a bucket for each row](trees-and-denials.md#a-denial-by-a-column-that-is-no-key). Past 10,000 rows the user was
refused, and so was not even sent revocations.

## Where the denied rows go

A denial that is the same for everybody is easy: ingest drops the row. One that names users is not, since a shared bucket cannot leave out a row for one reader.

| Option | Trouble |
| --- | --- |
| A copy of the crew's rows for each user who has a ban | Writes times users. One ban would copy a region. |
| Send a denied row's ops as MOVEs | A new ban needs a REMOVE with an op id and a checksum that no log has. |
| A bucket for each row that some ban names | A user who hides 10,000 rows locks out her whole crew. It is kept as the fallback. |
| Replace the id by a hash of its deniers, on both sides, and keep the route | A new ban rewrites all the others of that row. A lookup's notes on collations spell out its key, so a slip there would lift the denial. |
| File the row by the set of its deniers, and evaluate the denial on that set (chosen) | A bucket for each distinct set in a unit |

None of the losers was built. The set, a *class*, is the link's results under the row's key. A node runs the denial's usual route with the class in place of the table, so claims
of another type, missing claims, nested subqueries and times needed no new rules. A class names other users, so that part of a bucket's name is always sealed.

Whatever ingest cannot settle falls back to a bucket for that one value, and to the ordinary lookup: a row of the denial that fails to evaluate, a collation that only perhaps matches,
over 32 results or 1,500 bytes. So the fallback is the old code, and a link stays small however many users block one author.

`NOT IN` also denies a NULL value if the list has any row. That test reads the synced row alone, so the branch is split into the rows that pass it and those that do not.

| 30,000 rows in 10 crews | Buckets before | Now |
| --- | --- | --- |
| 3,000 bans for everybody | refused | 12, as many as with a table that triggers keep |
| 60 bans, half of them the user's | refused | 22 |

Ingest's cost was not timed. Each such row is placed as a joined row is, and has a second, small draft for the listing of classes.

## What still counts against a user

A unit in which 10,000 different users each hide a row has 10,000 classes. Filing each named row a second time, under one of K hashes of its class, would let a user take K buckets and
open only the hashes that hold her own bans. It was not built, and `known_issue_other_users_denials_lock_a_user_out` shows the limit. The dry run does not count classes, since only ingest knows them.

A table that is tied by `LIKE` has to be read whole. It used to be read *after* other tables that had no key either, so a nurse with one patient read everybody's 10,099. It now goes first.

## Which subscription fails

| Option | Trouble |
| --- | --- |
| The one that passes the limit | A small one fails because an earlier one took 9,990 buckets |
| Measure each alone | A request with 1,000 subscriptions costs 1,000 searches |
| The largest so far, if it has an eighth of the limit, and search again (chosen) | Each failure is a search, so after eight all that are left fail together |

Default streams are followed first, so no subscription can get a user refused. A failure lasts until the connection ends or a deploy, since trying again at each change would repeat the most
expensive search there is. Default streams that are too large by themselves still refuse the connection: an app does not expect those to be missing, and would show an empty database as synced.
