# A new session missed the end of a hold

**Found by** `a_lone_node_restored_from_an_old_disk_never_goes_back`, on a busy machine. One tablet connected in the 28 ms between the node's readiness and the end of its
repair. It then got only keepalives, for two minutes.

**Cause.** The end of a hold wakes every follower of any bucket. A new session reads the checkpoint first, and follows its buckets afterwards. If the hold ends in between, nothing wakes it. A changed bucket
would have, but its lookup was held, so it followed only its write checkpoint. A deploy in that gap had the same effect: the tablet kept the old config's buckets until one of them changed.

**Fix.** Once it follows something, a new session looks again, and counts itself as woken if it is held or the config or history has changed. Following the write checkpoint before the first aim
would also close the gap, but needs a second view of the store for each connection. Waking every new session would cost each an aim.

**Test.** `a_session_that_opens_just_as_a_hold_ends_is_woken` opens sessions without pause while a hold ends.

**Later.** That fix repeated the store's list of the events that wake everyone, so a new kind of event would have brought the bug back. The store now counts those broadcasts, and a new session
compares the count before and after its first aim.

A new stream also fetches the history twice, and that stays. It may queue for seconds between the read barrier and its opening, and must be judged by the history of its opening. Both fetches hit one cached value.
