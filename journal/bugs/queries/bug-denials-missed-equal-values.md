# Denials missed values that the source calls equal

- **Found by** a model, in the test of what queries mean.
- **Showed:** `1 day` did not deny `24:00:00`, nor `Ann` deny `ann` on MySQL. A token that lacked a claim escaped a denial by it.
- **Cause:** Types that the review did not know were taken to have one spelling, and a missing claim was a NULL that matched nothing.
- **Fix:** Only listed types count as that, functions drop padding, and a missing claim denies. A claim that is null keeps SQL's meaning: the comparison with SQLite failed when it did not.
- **Test:** `postgres` in crates/bucketsync/tests/meaning. `a_token_does_not_escape_a_denial_by_lacking_its_claim`.
