# A link that slowed got no limit

**Found by** a tester of [the wave's changes](../../decisions/load/who-goes-first-on-a-full-node.md). No release had it.

**It showed** on three nodes that each shared a core. After fast downloads, their links were capped at 30 Mbit/s, and 4,000 tablets came. Commits took 16 to 21 s at p99, against 2.1 on 0.5.0, and a quarter of the packets were dropped.

**Cause.** A node that is short of CPU ignored the link's delay while downloads ran at under half of the best rate that the link had carried. A slower link never reaches that, and the rate took minutes to fade.

**Fix.** A queue that has stood for 2 s erases that rate. So the node can be wrong for 2 s, once.

**Test.** The last assertion of `a_starved_node_does_not_blame_a_link_that_has_carried_far_more`.
