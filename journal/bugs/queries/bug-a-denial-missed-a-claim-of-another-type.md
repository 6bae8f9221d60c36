# A denial missed a claim of another type

- **Found by** a model, in the test of the clients and connectors.
- **Showed:** `CAST(bans.uid AS text) = auth.user_id()`, which `validate` advises, did not stop a token whose `sub` is the number 7. Nor did an integer column stop the claim `"7"`.
- **Cause:** A claim has no declared type, and a lookup's key has one.
- **Fix:** A denial also looks under the other spelling of each integer that comes from a claim. Under two negations it does not, since that would grant more.
- **Test:** `a_denial_holds_whether_a_claim_has_an_integer_or_its_text`.
- **Cost:** One more lookup, usually empty, for each such key. It does not count towards the limit.

Refusing would leave no way to deny by an integer id. Filing each row under both spellings would need every such table to be compared at the upgrade.

`!=` with a claim keeps SQLite's meaning, as on PowerSync Service: a number is unequal to any text.
