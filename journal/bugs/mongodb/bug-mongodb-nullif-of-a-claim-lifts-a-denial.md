# On MongoDB, `nullif` of a claim matches nothing, so a denial by it withholds nothing

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** `Expr::first_of_nullif` looks through the wrappers of a comparison, and both the fit and the search for the user's id ask it. Test: `each_source_is_asked_for_a_claim_in_the_form_that_its_keys_have`.

**Promise.** A form has the source's meaning or is refused (S1, issue 76 rule 1); B7. This is a leak, with no fault.

**Steps.** `bans {who: "ann", crew: 1}`; docs in crews 1 and 2. Query: `SELECT _id AS id FROM docs WHERE crew NOT IN (SELECT crew FROM bans WHERE who = nullif(auth.user_id(), ''))`. Sync as `ann`.

**Seen** (3 runs). Ann gets the banned crew's document. The grant `owner = nullif(auth.user_id(), '')` gives no row, and `m.by != nullif(auth.user_id(), '')` in a subquery is always true. So for any user id, and for `auth.parameter('org')`. `validate` passes, and says nothing of this. On Postgres, text columns give the right rows.

**Cause** (by reading). `Function::compares()` includes `Nullif`, so the end of `Claims::value` (typing/claims.rs) wraps it in `Loosely`. `as_key` (fit/booleans.rs:131) exempts a bare `Nullif`, but tags anything that `wraps_a_comparison()` as a boolean. The key is then a boolean-tagged "ann". The same wrapper causes upgrade-empties-nullif-of-a-numeric-sub.

**Control.** Bare `auth.user_id()` gives the right rows. **0.5.0** has it too (`on-0-5-0`), though there `sub: 7` got no rows from the `!=` form and now gets too many.
