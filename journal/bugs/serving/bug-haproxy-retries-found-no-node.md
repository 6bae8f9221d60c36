# HAProxy's retries found no node

**Found by** a tester of [the balancer's changes](../../decisions/operating/a-balancer-in-a-herd.md).

**It showed** when HAProxy spoke TLS to the nodes, and all of them stalled for 1.5 s. 17 of 90 new tablets got a 503, and so waited 5 s.

**Cause.** Their handshakes timed out, and a retry stays in its backend. One late check of each node had emptied that.

**Fix.** [A handshake no longer times out](bug-haproxy-gave-up-a-herds-handshakes.md), so nothing is retried there. By reading, the 503 remains for tablets that are connecting to the only node with room just as it dies.
They wait 5 s, as that node's other tablets do.
