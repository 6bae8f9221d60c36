# A read-only token saw users and devices

**Found by** a model, in a test of the tokens' rights.

**How it showed.** In a small cluster, the biggest buckets of `/admin/status?detail=true` included `!write["user","client"]`. A read-only token is meant for dashboards, and may not list devices.

**Cause.** The ranking took every bucket of the store, and write checkpoints are kept in buckets that are named by their ids.

**Fix.** Both rankings leave out what `is_internal_bucket` names, for every token, since those buckets tell an operator nothing.

**Elsewhere.** We went through what the `GET` routes return.

| Where | Finding |
| --- | --- |
| The busiest buckets | They left out write checkpoints already, by a rule of their own. |
| `a tablet of user "ada" cannot sync`, among the problems, the warnings and each node's report | The same leak. A read-only token now reads `of some user`. Nodes exchange these lines as text, so the node that answers takes the id out. Leaving it out for everyone would cost an operator the one lead that `explain` needs. |
| A sync config's bucket, such as `by_user["ada"]` | Kept at first, since a ranking says less without names. But a second tester's first config, `WHERE who = auth.user_id()`, showed its users' ids. Nothing tells which parameters are ids, since a lookup can supply one. So this token now reads `by_user[…]`, which still shows the stream that is big or busy. |
| `/admin/checksum` | It answers only about a name that the caller has already. |

**Tests.** `a_read_only_token_is_shown_no_user_or_device` and `a_read_only_token_is_shown_no_user_in_the_name_of_a_bucket`.
