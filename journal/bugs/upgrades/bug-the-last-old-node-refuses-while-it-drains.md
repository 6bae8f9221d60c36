# The last old node refuses tablets while it drains

**Found by** a tester of the balancer, in a rolling upgrade from 0.5.0 under 300 tablets. **It is open,** and has no test.

**It shows** half a second after the old leader is told to stop. It answers each new request with a 503. Behind the manual's nginx that was 53 attempts, each of which cost its tablet 5 s. Most had just been referred by that node.
A restart within one release refers about 710, and refuses none.

**Cause,** by reading and from the node's log. The leader hands over, the new one writes the gate, and from then on the upgraded nodes refuse every call of an older one. That includes `Question::Report`,
by which a draining node learns that a peer is ready. So it takes itself for the last node, and refuses where it would refer.

**A fix to try.** The old code cannot change, so the gate would have to let that one question pass. Raft does not know what a question says, and `status` on an outdated node now gets its advice to upgrade from that same refusal.
