# The advised cast emptied the tablets of users whose id is a number

A tester of 0.5.0 found it. `owner = auth.user_id()` on a `bigint` was refused with the advice to cast the column to text. With that cast, a token
with `sub: 7` got no rows. The upgrade from 0.4.1 required the cast.

**Cause.** The review took `sub` for text, and a node evaluated it as the number that the token had.

**Fix.** A node makes text of `sub`, and also looks under the integer that it spells. The comparison with an integer column is accepted again. See
[the decision](../../decisions/queries/a-user-id-is-text-and-its-integer.md).

**Cost.** A user whose id spells an integer has one more bucket or lookup, which is empty, for each bare column that the id is compared with.

**Test.** `user_ids::either_spelling_of_an_id_gets_the_rows_of_both`. The random comparison now draws such ids in both spellings, with no excuse for a
missing row.
