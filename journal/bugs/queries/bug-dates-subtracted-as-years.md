# Dates subtracted as years

- **Found by** a model, in the test of what queries mean.
- **Showed:** `ends_on - starts_on <= 7` passed a span of eleven months.
- **Cause:** An operator was one of time only if an operand was written as a time. Two columns were read by their leading digits.
- **Fix:** The binder counts days. Other arithmetic on times is refused. [The options](../../decisions/queries/operators-follow-types.md).
- **Test:** `postgres` in crates/bucketsync/tests/meaning.
