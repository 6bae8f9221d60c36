# On MongoDB, a string joined the ObjectId that it spells

It was known, and a tester of 0.5.0 showed the leak. A membership with its crew as a string gave the documents that have that ObjectId, where
`$lookup` gives none.

**Cause.** Keys and lookups' results kept no type but a boolean's.

**Fix.** A field that is matched with another document's marks each string that is spelt as another type. See [the
decision](../../decisions/queries/strings-that-look-like-ids.md).

**Cost.** With `matches: source`, the buckets of such strings get new names once. A claim that is spelt so has a second, empty bucket where its field
is also joined.

**Test.** `a_string_matches_only_a_string_in_another_document_on_mongodb`, and `a_config_in_service_matches_documents_by_their_text…`.
