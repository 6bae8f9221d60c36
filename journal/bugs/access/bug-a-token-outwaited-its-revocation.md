# A token whose `iat` was far ahead outwaited its revocation

**Found by** a model, in the test of the access fixes.

**How it showed.** With an issuer 60 s ahead, a token from before the order got every row under another client id, 30 s after it.

**Cause.** The token was refused only until our clock was within 30 s of its `iat`. By then it looked like a new one.

**Options.** Nothing in the token tells the two apart. A longer reach makes honest tablets wait longer, and has the same edge. Remembering refused tokens misses a thief who waits.

**Fix.** A node that refuses any token as ahead remembers that lead for its key, and counts the tokens of that time as so much older. A node that has seen no such token
since it started still cannot tell. That stays a known issue.

**Test.** `a_token_cannot_outwait_a_revocation_once_its_issuer_has_been_seen_to_be_ahead`.

**Why the rest has no fix.** An issuer that is 60 s ahead signs, 10 s before an order, the very bytes that one with a right clock signs 50 s after it. A node that has seen no other token must treat both alike, and the second has to be
let in. Such an issuer does not go unseen for long, since each of its tokens is refused when it is new.
