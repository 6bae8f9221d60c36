# MongoDB's binary ids and references became one

- **Found by** a model, in the test of what queries mean.
- **Showed:** Documents with a binary `_id` all had the id "", and references that differ in a binary shared a bucket. A field `id` replaced `_id AS id`.
- **Cause:** One text served for output, conditions and keys, and it leaves binaries out.
- **Fix:** A field may have a stand-in that keeps them. A blob id is in hexadecimal, `*` falls back on `_id`, and a named `id` wins over it.
- **Test:** `mongodb` in crates/bucketsync/tests/meaning.
