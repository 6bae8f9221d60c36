# An app in `requests` mode could not sync while the source was away

**Found by** a model, in the test of clients and access.

**How it showed.** With Postgres down, the app had 2 of 20,000 published rows after 40 s. A revoked one kept its rows, and was listed as told.

**Cause.** The SDK posts its current number at each connect, and drops its stream if that fails. Each post went to the leader, which needs the source.

**Options.** Always answering a repeat from the node's store would spare the leader. But the leader's writing the record anew is what keeps a renewal after a
restore from giving that client the floor.

**Fix.** If the leader is unavailable, or takes 5 s, a request that would not change the record is answered from the store, after a read barrier. If the leader is
unavailable, so is the 1 with which a client begins. Any other number still needs the source.

**Test.** `while_the_source_is_away_a_request_is_answered_only_if_it_asks_for_nothing_new`.
