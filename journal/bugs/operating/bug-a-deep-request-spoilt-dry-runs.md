# One deeply nested request spoilt dry runs

**Found by** a model, in a test of real processes. A tablet sent a parameter that was nested 120 deep. Dry runs then failed through any node but the leader, or silently sampled none of its node's tablets.

The parser takes 128 levels, and a message to a peer adds its own. A request of over 100 levels is now counted and not sampled, as one of over 32 KiB is. Refusing it would break a tablet that works.

Test: `a_peer_can_read_the_sample_however_deep_a_request_is`.
