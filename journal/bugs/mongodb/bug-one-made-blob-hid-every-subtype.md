# One `uuid_blob` hid every binary's subtype

- **Found by** a model, in the test of what queries mean. It is what [the first fix](bug-binary-subtypes-were-one-key.md) left.
- **Showed:** With `user = uuid_blob(auth.user_id())` anywhere in a config, any two binaries with the same bytes were one id and one key.
- **Cause:** The choice was made for the whole config, in the decoder.
- **Fix:** It is made for each field. Starting from the blobs that queries make, we follow every comparison, through arrays, trees and buckets' parameters. Only the fields that are reached lose their subtypes, and ids never do.
- **Test:** `only_the_fields_that_meet_a_made_blob_lose_their_subtypes_on_mongodb`.
- **Cost:** Buckets that are keyed by other legacy UUIDs are downloaded once more.

It is part of a config's [fit](../queries/bug-claims-changed-case-under-collation-c.md), so it begins at a deploy, which repairs the stored keys. Applying it at once would have left old keys beside new ones.

**Left:** a field that is reached has no subtype in any of its comparisons. Choosing by comparison would give one lookup two kinds of key under one fingerprint.
