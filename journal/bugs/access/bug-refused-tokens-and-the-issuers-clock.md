# A revocation spared the thief's token, and refused the honest ones

**Found by** a model, in the test of clients and access.

**How it showed.** By default the thief needed only another client id. With `--refuse-tokens`, a token whose `iat` was 45 s ahead, or in milliseconds, still
worked. A token that the user's other tablet fetched in the same second was refused, and SDK 0.18.8 then sent it for ever.

**Cause.** `iat` was compared with the leader's clock as if the two agreed to the millisecond, and nothing bounded it.

**Options.** Whatever lead an issuer is allowed, tokens must be refused for that long after the order, and the other tablets wait as long.

| Lead | Cost |
| --- | --- |
| 60 s, as for `exp` | They wait over a minute |
| 5 s | A backend whose clock has drifted a little locks out the whole fleet |
| Learnt from the tokens seen | No wait as a rule, but it is only a lower bound, and a restart forgets it |
| 30 s | Chosen |

**Fix.** An `iat` over 30 s ahead is refused. A device's revocation refuses tokens until 30 s after it, unless `--keep-tokens` is given. Version 1 of
`@powersync/common` keeps its token after a 401 on an HTTP stream, so it is referred instead, once a new token would do. A referral before then would only
use up its quota.

An issuer that is over 30 s ahead is refused until its clock is mended. A token that it wrote meanwhile comes of age later, and may pass a cut-off.

**Tests.** `a_stolen_token_is_refused_under_any_id_and_a_new_one_is_not`, `a_token_is_refused_if_its_iat_is_further_ahead_than_a_revocation_reaches` and
`an_sdk_that_would_keep_a_refused_token_is_asked_for_another_once_that_would_help`.
