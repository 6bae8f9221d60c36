# An HAProxy that was short of CPU cut the streams of sound nodes

**Found by** the fleet's runs of 0.5.0, in which a quarter of the balancers did so. It is K15 of that release's list.

**Reproduced** on one machine: three nodes with TLS, 1,500 tablets of which half keep reconnecting, and HAProxy 2.6 at nice 10 on one core beside two busy loops for 25 s.
Our first guess, that stopping HAProxy for 0.4 to 0.7 s at a time would do, was wrong: no check failed in six runs. HAProxy looks at its sockets before it gives up on a check.

**Cause, proved.** 78 of the 79 times that a node was marked down in three runs, the reason was `Layer6 timeout`, while probes sent directly were all answered within 0.1 s. A check has only `inter`, 500 ms,
to finish its TLS handshake, and that takes several turns behind the tablets' handshakes. `on-marked-down shutdown-sessions` then cut the streams, whose tablets brought more handshakes.

**Options.**

| Option | Against |
| --- | --- |
| Longer timeouts | A silent node is cut later, and a later HAProxy still cuts sound ones. |
| Checks without TLS | It moves the edge, and the admin port would need to speak both. |
| TCP keepalives to the nodes | A packet a second for each stream, and the kernel of a frozen node answers them. |
| An agent check that HAProxy serves to itself, since a late agent changes nothing | It needs a second address of its own, and a status line that passes for an agent's words. |
| **A Lua task that cuts only on proof** | A second file, and an HAProxy with Lua. |

**Fix.** Checks only steer. deploy/haproxy.lua cuts a node that is down if another node passed every check within 250 ms for the last 2.5 s, or passed every check for 6 s in which this one passed none.

| Three runs each | Before | Now |
| --- | --- | --- |
| Times that a sound node was marked down | 32; 28; 19 | 26; 25; 19 |
| Streams that were cut | 71; 66; 51 | 0; 0; 0 |

**Cost.** If no node answers, none is cut, and tablets wait for their SDK's own limit. A late HAProxy still refuses new tablets while it has marked every node down. It has not run on a fleet.

**Tests.** `haproxy_cuts_no_stream_while_all_of_its_checks_time_out`, which failed before, and the older one in which a silent node is cut.

**Left, from a tester of this fix.** After a reload, HAProxy's old process keeps its streams and runs no checks, so it cuts none of a frozen node's. The config of 0.5.0 did the same.
