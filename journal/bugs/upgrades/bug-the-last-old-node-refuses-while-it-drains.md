# The last old node refuses tablets while it drains

**Found by** a tester of the balancer, in a rolling upgrade from 0.5.0 under 300 tablets. **It is open,** and has no test.

**It shows** half a second after the old leader is told to stop. It answers each new request with a 503. Behind the manual's nginx that was 53 attempts, each of which cost its tablet 5 s. Most had just been referred by that node.
A restart within one release refers about 710, and refuses none.

**Cause,** by reading and from the node's log. The leader hands over, the new one writes the gate, and from then on the upgraded nodes refuse every call of an older one. That includes `Question::Report`,
by which a draining node learns that a peer is ready. So it takes itself for the last node, and refuses where it would refer.

**What we tried** (767e842f). The old code cannot change, so the gate let that one question pass. But then every outdated node refers tablets for as long as it runs, where it had refused them.
Two tests in last_release.rs failed on that, and they guard against an old node that serves a revoked user. A referral should send no row, but old code serves a referred tablet after all if it stays.
We did not loosen those tests for a wait of 5 s, once an upgrade, so the change was undone. A new node cannot tell that an old one is draining.
