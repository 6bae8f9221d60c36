# A removed voter raced its kill

**Found by.** CI, once. `a_promoted_replica_can_carry_on_alone…` ended with a `verify` that failed for a node which did not answer.

**Cause, proved.** The test removes a voter, and soon kills it with the two others. A removed voter goes on as a read replica. If it has called in as one before the kill, it is a read replica that died without draining,
and the manual says that this fails `verify`. With a pause of 4 s before the kill, four runs of four failed, each naming that node. So the product was right, and the test passed only by being quick.

**Fix.** The test waits until that node is a read replica, and drains it. It still kills both other voters, and has the same assertions.

A second reader, a model, found the new test as strict. It also saw a narrow gap in the product: a draining node says goodbye once, and a peer that misses that takes the node for dead.
