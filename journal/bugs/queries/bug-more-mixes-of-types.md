# New seeds found more mixes of types

**Found by** a model, with seeds 500 to 559 of [the seeded test](../../decisions/queries/operators-follow-types.md#the-seeded-test): 240,000 queries each on Postgres and MySQL.

| Form | Cause | Now |
| --- | --- | --- |
| `coalesce(a_real, an_integer) / 8` | The integer was divided as one | It agrees |
| `a_real + 'NaN'` | The constant was read as 0 | Refused |
| `n / '2'` on MySQL, or a quoted number among a wide one's choices | It is a real there | Refused |
| `char(n)` among choices of text, against a column | Postgres takes the padding off all of them | Refused |
| A number among choices of MySQL's text, when it is ordered or measured | It is text there | Refused |
| A cast of a decimal or a float, whichever is chosen | MySQL rounds each by its own type | Refused |
| A time of day in a list with a date | MySQL gives it a date | Refused |

**Test:** each form is in the lists at the start of the seeded tests.

**Left:** MySQL cuts a quotient of decimals off after a few digits, and we keep more. Some choices of unlike types still miss rows.
