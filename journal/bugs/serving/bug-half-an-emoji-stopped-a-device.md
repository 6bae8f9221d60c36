# Half an emoji stopped all of a device's sync

**Found by** a model, in the test of clients and access.

**How it showed.** An app cut a search term inside an emoji. The SDK stored the subscription, and every request then got 400. A token with such a name got 401.

**Cause.** JavaScript writes the lone surrogate as an escape, which JSON allows and `serde_json` refuses in a string. It has no lossy mode.

**Options.** Failing only that subscription would leave claims and metadata. Another parser is a large dependency for one rule.

**Fix.** One pass replaces each lone escape with U+FFFD, which is what that app's text becomes on its way into a database. It copies nothing unless it finds one.
A token's `sub` is still refused, since two users could otherwise become one.

**Tests.** `half_an_emoji_in_a_request_or_a_claim_stops_no_stream_but_names_no_user` and `any_units_are_read_as_lossy_utf_16`.
