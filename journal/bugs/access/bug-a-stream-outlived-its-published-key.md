# A stream outlived its key's withdrawal from a JWKS

**Found by** a model, in the test of clients and access.

**How it showed.** The provider replaced a leaked key. The node answered 401 to its tokens, and a stream that one had opened got new rows 30 s later.

**Cause.** Only a reload that took something out of `service.yaml` dismissed streams. A fetch replaced the key set and told nobody.

**Options.** Counting a fetch as such a reload is two lines. But providers drop keys as a routine, and each time all 300,000 tablets would
fetch a token and reconnect within 20 s. Going by `kid` misses a key that is replaced under its name.

**Fix.** A stream keeps a 16-byte fingerprint of the key that verified its token. Four times a second the node looks whether any key that has
been used is no longer trusted, and dismisses that key's streams. This also covers keys that expire after an hour's outage of their URL, which
is how a provider that deletes the document withdraws them. Opening streams and snapshots check the same fingerprint.

**Test.** `a_key_that_leaves_the_jwks_takes_its_streams_with_it_and_no_others`.
