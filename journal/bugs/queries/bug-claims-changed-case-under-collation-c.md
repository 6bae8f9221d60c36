# A claim's letters changed case under the collation C

- **Found by** a model, in the test that has Postgres as its oracle. It is what [the last fix](bug-keys-under-collation-c.md) left.
- **Showed:** `lower(owner) = lower(auth.user_id())` gave `Émile` the rows of `émile`, though a unique index on `lower(…)` takes them for two users.
- **Cause:** Nodes knew no collation.
- **Fix:** A deploy notes the database's default collation in the catalog, as part of the config's *fit*. Nodes then keep to ASCII, and the keys follow them by the rule that they had. No fingerprint changes, so kept buckets are repaired at the switch, and tablets get only what differs.
- **Tests:** `a_claim_keeps_to_ascii_under_the_collation_c`, `kept_buckets_follow_a_deploy_that_changes_the_case_of_a_claim`.
- **Cost:** The first such deploy holds those tables' readers while they are compared.

| Option | Judgement |
| --- | --- |
| Nodes ask for both forms, and keys under C are marked | It doubles buckets, and the Kelvin sign still lowers to a plain `k` |
| Infer the default from the columns | A few columns with `COLLATE "C"` would lift denials by `lower(claim)` |
| Refit at the upgrade | The manual of 0.4.0 promised all of Unicode, so users would lose rows unasked |
| **Refit at a deploy, once no node runs 0.4.0** | The same text counts as new if its fit differs |

A pending config can change its fit after its copy has begun. The definitions that only it has then get new buckets, since no switch would repair them. So they do if another deploy replaces it.

**Left:** a node cannot tell which collation a lookup's value has. So a config that matches by several, or by a constant beyond ASCII, is not fitted.
