# One token with an early `iat` locked out the sound tablets of every user with a revoked device

**Found by** a tester of 0.5.0.

**How it showed.** A node refused one token of Bob's that was two hours ahead. It then refused each correct token of Ann's, who had had a device revoked, for two hours.

**Cause.** [The lead](bug-a-token-outwaited-its-revocation.md) was kept for the whole key, and taken off every earlier `iat`.

**Options.** A lead for each user would miss a thief who keeps a token unseen while other users' tokens show the clock to be wrong. No rule is exact, since a stolen token that has come of age has the bytes of a new one.

**Fix.** A lead applies only to the tokens whose `iat` is within two minutes of one that was refused. Sightings of one clock join into one range.

**Cost.** A stolen token that was signed over two minutes before the node first saw the lead, and never shown early, can outwait a revocation. One wrong token can still pause a user's
tablets for about four minutes, when our clock reaches its `iat`, if that user's device was revoked at about the time that it was signed or later.

**Test.** `one_token_that_is_hours_ahead_does_not_age_the_tokens_of_now`. It failed before.

**A tester of this fix** found that one cached token, retried for hours, filled the list of ranges, whose two oldest were then joined into one of many hours. A token that is shown again now adds nothing, and a full list
forgets its oldest range. The test is `neither_a_retried_token_nor_many_clocks_widen_a_range`.
