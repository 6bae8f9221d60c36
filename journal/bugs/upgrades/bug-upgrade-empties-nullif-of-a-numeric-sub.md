# Regression: the upgrade empties `owner = nullif(auth.user_id(), '0')` for a numeric `sub`

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open** in part. `nullif` is fixed by `Expr::first_of_nullif`, with a case in `either_spelling_of_an_id_gets_the_rows_of_both`. The order on MongoDB, in the last paragraph, is not.

**Promise.** A config in service keeps its rows; `7` and `"7"` match a column of integers (docs/types.md > The user's id); issue 76.

**Steps.** Postgres, `t(id, owner int)`, `SELECT id FROM t WHERE owner = nullif(auth.user_id(), '0')`. On 0.5.0 a token with `sub: 7` gets its row. Stop the node, and start main on the same disk.

**Seen** (twice across an upgrade; also on fresh nodes, on Postgres and MySQL). The tablet loses its row. `status` has no problem or warning. `validate` accepts it, and its only warning says that "here text counts as the number that it spells". `nullif(auth.user_id(), '')` and `nullif(auth.parameter('sub'), 0)` get no rows on the new build either.

**Cause** (by reading). 9f6a92a9 makes `sub` text. `passes_on` (resolve/user_id.rs) looks through a bare `Nullif`, but typing/claims.rs has wrapped it in `Loosely`, so the integer's bucket is never added.

**Control.** `CAST(auth.user_id() AS integer)` keeps the row. **0.5.0** gives the row.

**Also lost for `sub: 7`** since 0.5.0, seen once each on fresh nodes of both builds, and not in the script: on MongoDB, an order between an integer field and the id in a subquery (`… WHERE who = auth.user_id() AND added_by < auth.user_id()`, or `>= auth.parameter('sub')`) now gives no rows. `typeof(auth.parameter('sub')) = 'integer'` is now false, which follows from the design.
