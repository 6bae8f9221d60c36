# Conditions passed rows that Postgres would not

The project had written most of these down as limits. Independent tests by models showed them on real processes, and found more.

## How it showed

`mail != 'banned'` on a `citext` passed 'Banned'. An enum sorted as text. `doc ->> 'private' != 'true'` passed every row. NaN and a
time after 9999 passed `IS NULL`. Domains, collations, `time`, and two kinds of time in one comparison got not even a warning.

## Cause

Queries work on the values that tablets get. The review knew that some comparisons differ, but not in which direction, so it only
warned. It judged a domain by its own name, and knew nothing of collations.

## Fix

- **The review follows what is at stake.** It tracks whether a comparison's being true, false or either gives out a row or a value.
  One that can only miss rows gets a warning, and any other is refused. So `mail = x` stays, and `mail != x` does not.
- **A column's description has its base type and its collation.**
- **What cannot be refused is evaluated as in Postgres.** Every app has `deleted_at IS NULL`. A row with NaN or a far time is
  decoded a second time, with the nearest infinity in its place, and conditions read that. A `numeric` NaN or infinity
  that a condition casts is treated alike. Synced values do not change. A date after
  `>` or `<=` becomes that day's midnight when the query is bound to a timestamp, since the manual had recommended that form.

After an upgrade, each table with a condition on a float or a time is checked once, in the background.

Comparing `citext` or enums as Postgres does was dropped. Bucket keys would have to fold case by the server's locale, on the
request's side as well, where no column's type is known.

## What is left

A claim or JSON member has no declared type, so `auth.parameter('level') >= 3` passes the text `"1"`. Postgres would reject that
comparison outright. Failing it at run time would differ from PowerSync for every such query, with no warning that could single
out the wrong ones. The manual says to cast. All far times compared equal to each other, and NaN to infinity, which [gave out wrong rows](bug-stand-ins-as-keys.md).

## Cost

Configs with such comparisons are refused, and held if they are active. Each float or time that a query reads takes one more
short test. The description of a table has one more subquery for each column.

## Tests

`review::a_comparison_that_can_give_more_rows_than_in_postgres_is_refused`, and `conditions::*`, which compares with Postgres.
