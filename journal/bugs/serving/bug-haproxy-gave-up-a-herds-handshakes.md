# HAProxy gave up a herd's handshakes

**Found by** a tester of [the balancer's changes](../../decisions/operating/a-balancer-in-a-herd.md). 0.5.0 has it.

**It showed** when HAProxy spoke TLS to the nodes, as the config's comment advised, and 3,000 tablets came within a second. One had a checkpoint after a minute. HAProxy had given up 105,000 handshakes.

**Cause.** `timeout connect 1s` includes the handshake. Once handshakes queue for a second, each is thrown away and begun again, which keeps the queue that long. Our benchmarks pass TLS through, so they never saw it.

**Fix.** The config has two lines for nodes with TLS, and the second sets that timeout to 60 s. All of the tester's tablets were then served in 13 s. HAProxy has no separate limit for a handshake.

**Cost.** With TLS to the nodes, a tablet that is sent to a node just as it falls silent no longer tries another after a second. The script cuts it after two, and it retries in five.

**Test.** `haproxy_waits_for_a_node_that_is_slow_to_shake_hands`.
