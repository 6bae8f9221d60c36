# A denial lapsed during the upgrade

- **Found by** a model, in a review of [the change that made operators follow types](../../decisions/queries/operators-follow-types.md).
- **Showed:** Release 0.4.0 filed a ban on `CAST(2.7 AS integer)` under 2. The new leader files a new job under 3, so the ban misses it until its own table has been compared.
- **Cause:** That comparison holds readers only from its first difference on, which may be minutes away.
- **Fix:** Where a query matches such a value with another table's, the table's readers are held from the new leader's first review, before it files anything.
- **Test:** `a_denial_is_held_while_the_keys_of_an_earlier_release_are_filed_anew`.

At first only denials were held. Then a tester saw a tablet go from 500 jobs to none and back, since its grant and its rows got their new keys at two checkpoints.

Filing each row under both keys meanwhile would need the old operators kept for good. **Cost:** those readers wait for one read of the table.
