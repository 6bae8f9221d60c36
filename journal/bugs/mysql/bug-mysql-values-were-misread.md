# MySQL's bits, wide numbers, zero dates and empty sets were misread

- **Found by** a model, in the test of what queries mean.
- **Showed:** A set `BIT(1)` passed `NOT private`. Two crews whose keys differ in the 19th digit shared a bucket. A zero date passed `IS NULL`, and two empty sets overlapped.
- **Cause:** Conditions read the value that tablets get, which has lost all of that.
- **Fix:** Conditions, keys and ids read a stand-in. A number that a real holds keeps its old key, so its bucket keeps its name. [The options](../../decisions/queries/operators-follow-types.md).
- **Test:** `mysql` in crates/bucketsync/tests/meaning.
