# Limits on `numeric` and `money` passed rows

- **Found by** a model, in the test of what queries mean.
- **Showed:** 8 / 9 was below 0.5, `coalesce(total, estimate) > 100` passed 9, and `money` was cast to 0.
- **Cause:** They are text. The review forgot the type of mixed choices, and knew no cast.
- **Fix:** Arithmetic is exact, each choice is judged, and a cast takes only listed types. [The options](../../decisions/queries/operators-follow-types.md).
- **Test:** `postgres` in crates/bucketsync/tests/meaning.
