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
| A sync config's bucket, such as `by_user["ada"]` | Kept. The ranking is useless without names, and the manual says that this token sees them. |
| `/admin/checksum` | It answers only about a name that the caller has already. |

**Test.** `a_read_only_token_is_shown_no_user_or_device`.
