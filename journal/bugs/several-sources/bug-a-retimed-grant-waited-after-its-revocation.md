# A grant whose times had changed still waited for a dead shard after it was revoked

**Found by** a tester of the listed grants.

**How it showed.** A shard was down. Ann joined an organisation, the end of her membership was changed, and all her memberships were deleted. She got no checkpoint, and kept a revoked row of another shard.

**Cause.** The grant was listed under its first op, and the deletion named the second.

**Fix.** A grant is listed under the op that brought its row into the lookup, which later ops keep.

**Open.** A ban that is lifted and put back still waits. The leader does not have the lifted row's data, so it cannot tell that the new ban denies as much.

**Test.** `new_times_for_a_grant_or_a_ban_wait_for_no_shard_but_other_terms_do`.
