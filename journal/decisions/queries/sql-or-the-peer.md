# When SQL and the peer disagree

## The problem

Configs come from PowerSync and must mean the same here. They are also SQL, and their authors expect SQL. Where the two
differ, one choice loses rows in a move and the other leaks them.

## How we found the differences

PowerSync's compiler (`@powersync/service-sync-rules` 0.38.1) was run as a black box on 6,000 configs from our random
generator, with the same tables and requests.

| Outcome | Configs |
| --- | --- |
| both accept, same rows | 2,798 |
| both accept, different rows | 54 |
| only we accept | 2,765 |
| only the peer accepts | 2, both `NOT (column != input)` |
| both refuse | 381 |

Of the 54, 22 hold a `!=`. In edition 3 the peer takes `x != 1` as `NOT (x = 1)`, which is true for NULL; in edition 1 it
does not. In the samples read of the other 32, the peer departs from SQL on rarer shapes, in both directions. For
example, `WHERE t.a IN (SELECT u.id FROM u WHERE t.id + 1 = u.id)` gave three rows there and none here. That is why SQLite
is the judge in the tests, and the peer is not.

## What was chosen at first

The choice for `!=` was later reversed: see [Three dialects, and a warning for the rest](three-dialects.md).

| Case | Choice | Why |
| --- | --- | --- |
| `AND`, `OR`, `NOT` on NULL | the peer's: NULL is false | It is the same in every edition, and `WHERE NOT deleted` on a nullable column relies on it. |
| `!=` on NULL | SQL's | The peer's editions disagree. Its newer reading opens `auth.parameter('role') != 'guest'` to a token with no role. The price: a moved edition 3 app loses rows with a NULL there until it writes `IS DISTINCT FROM`. |
| `NOT IN (1, 2)`, `NOT LIKE` on NULL | SQL's | The peer has neither, so nothing depends on them, and SQL's gives out fewer rows. |
| `x IN (y)` | the peer's: `y` is an array | Read as a list of one, `IN (auth.parameter('ids'))` would sync nothing, and the peer syncs every id. |
| case in `LIKE` | Postgres's | Authors try their queries there, and it gives out fewer rows. |
| an input that fails to evaluate | grants nothing | As NULL it would pass any `NOT`. |

## Infinity

The peer sends a bare `Infinity`, which is not JSON. The first version here sent `9e999`, which is, and which SQLite reads
as infinity. It looked strictly better. Then it was fed to the stock client's SQLite extension:

| Sent | Ordinary table | Raw table |
| --- | --- | --- |
| `Infinity` | infinity | the checkpoint fails: "expected value" |
| `9e999` | infinity | the checkpoint fails: "number out of range" |
| `1.7976931348623157e+308` | that number | that number |

One such value would stop a raw-table client for as long as the row exists. So rows carry the largest finite real, much as
an infinite timestamp is sent as the year 9999. Comparisons and bucket keys still use the true value.
